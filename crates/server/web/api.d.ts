// The parts of the API's answers that the console reads. /v1/openapi.json describes them in full.

declare namespace Api {
  /** An exact decimal, such as "12.50". */
  type Amount = string;

  interface Status {
    id: string;
    peers: number;
    peers_up: number;
    lanes: number;
    lanes_funded: number;
    known_nodes: number;
    pending_payments: number;
    bundles_in_flight: number;
    commit_lag_us: number;
    traffic: Traffic;
    hub_accounts: HubAccount[];
    down_peers: string[];
    hung_peers: string[];
    down_hubs: string[];
    hung_hubs: string[];
    feed_stalled: boolean;
    awaiting_approval: number | null;
    journal: Journal;
    problems: string[];
    moves_due: string[];
    caller: string;
  }

  interface Approval {
    id: string;
    state: string;
    by: string | null;
    at: number;
    expires_at: number;
    summary: string;
    details: string[];
    decided_by: string | null;
    ended_at: number | null;
  }

  type Policy = Record<"moves" | "credits", Record<string, Amount>>;
  type Decision = { approval: Approval } | { key_use: { at: number; order: string } };

  interface ApprovalPage {
    policy: Policy | null;
    left: Policy;
    approvers: string[];
    waiting: Approval[];
    next: string | null;
    recent: Decision[];
  }

  interface Traffic {
    packets_sent: number;
    packets_received: number;
    rejected: Record<string, number>;
    own_rejected: Record<string, number>;
    payment_failures: Record<string, number>;
    payments_complete: number;
    payments_incomplete: number;
    payments_bad: number;
  }

  type HubAccount = {
    method: string;
    hub_up: boolean;
    available: Amount;
    owed_in_payouts: Amount;
    short: boolean;
    capital: Amount | null;
    committed: Amount;
    stranded: Amount;
  };
  type BalanceSheet = Record<
    "owed_to_customers" | "owed_in_payouts" | "in_holds" | "uncaptured" | "stranded",
    Amount
  > &
    Record<"at_hub" | "equity" | "unbacked", Amount | null> & { method: string; reconciled: boolean };
  type Standby = {
    instance: number;
    is_standby: boolean;
    has_primary: boolean;
    warm_standbys: number;
    can_take_over: boolean;
  };
  type Disk = { free_bytes: number; bytes_per_day: number };
  type Journal = {
    disk: Disk | null;
    mirrors: { connected: boolean; caught_up: boolean }[];
    stalled: boolean;
    standby?: Standby | null;
  };
  type Notice = {
    at: number;
    type: string;
    data?: { peer?: string; hub?: string; method?: string; asset?: string };
  };
  type Peer = {
    name: string | null;
    key: string;
    id: string;
    up: boolean;
    frozen: boolean;
    frozen_at?: number;
    lanes: Lane[];
  };
  type Load = { value: Amount; count: number };

  interface Lane {
    method: string;
    limits: { hold: Amount; cap: Amount; cap_in?: Amount | null; largest_packet: Amount } | null;
    agreed: boolean;
    bound: Amount;
    exposure: Amount;
    loss: Amount;
    sendable: Amount;
    receivable: Amount;
    flying_out: Load;
    flying_in: Load;
    overdue: Load;
    counters: { owed: Amount; earned: Amount; hold_in: { captured: Amount } };
  }

  type Outlook = { per_day: Amount; runway_s: number | null; due: { action: string; amount: Amount } | null };
  type Funds = Outlook & {
    method: string;
    funds: Amount;
    band: { min: Amount; max?: Amount; notice_s: number } | null;
  };
  type PositionOutlook = Outlook & { asset: string; position: Amount; limit: Amount };
  type TurnedAway = { amount: Amount; method: string; count: number; last_at: number; remedy: string };
  type Treasury = { methods: Funds[]; positions: PositionOutlook[]; turned_away: TurnedAway[] };

  type Prices = { snapshots: Snapshot[]; risk: Risk | null };
  type Snapshot = {
    maker: string;
    unit: string;
    age_ms: number;
    left_ms: number;
    ladders: Ladder[];
  };
  type Ladder = { method: string; mid: string | null; bids: Rung[]; asks: Rung[] };
  type Rung = { price: string; value: Amount };
  type Risk = {
    unit: string;
    loss: Amount;
    loss_budget: Amount;
    bound: Amount;
    paused: boolean;
    positions: Position[];
  };
  type Position = {
    asset: string;
    long: Amount;
    short: Amount;
    limit: Amount;
    undelivered: Amount;
    opposed: Amount;
  };
  type Trade = { at: number; swaps: number; from: string; to: string } & Record<
    "bought" | "sold" | "spread",
    Amount
  >;
  type Hedge = { at: number; side: "buy" | "sell"; settled: boolean; amount: Amount; gain: Amount } & Record<
    "key" | "asset" | "price" | "against" | "unit",
    string
  >;
  type Profit = { unit: string; unpriced: string[] } & Record<
    "profit" | "spread" | "revaluation" | "hedging" | "other_income",
    Amount
  >;

  type Account = {
    name: string;
    address: string;
    closed: boolean;
    screened: boolean;
    pays_out?: boolean;
    holder?: string;
    frozen: boolean;
    frozen_at?: number;
    screened_at?: number;
    balances: Balance[];
    fee: { fixed: Record<string, Amount>; share_ppm: number } | null;
  };
  type Balance = {
    method: string;
    balance: Amount;
    overdrawn: Amount;
    reserved: Amount;
    overdue: Amount;
    held: Amount;
    to_pay_out?: Amount;
  };
  type Quote = {
    from: string;
    to: string;
    amount: Amount;
    delivered: Amount;
    id: string;
    fee: Amount;
    rate: Amount;
    expires_at: number;
    route?: Hop[];
    /** Only a firm quote has it. */
    cover_ppm?: number;
    covered?: boolean;
    check?: Check;
    needs_minimum?: string | null;
  };
  type Hop = { node: string; method: string; amount: Amount };

  type PayeeDetails = { name: string; account: string };
  type Check = { result: string; name: string | null };
  /** What a receiver says has become of a remittance. */
  type Word = { state: string; at: number; note: string };
  type Budget = Record<"method" | "amount" | "lost" | "reserved" | "free", string> &
    Record<"cover_ppm" | "margin_ppm", number>;
  type KnownNode = {
    id: string;
    fee_ppm: number;
    spread_ppm: number | null;
    methods: string[];
    peers: string[];
    may_relay: boolean;
  };

  type NewPayment = {
    repeat_check: { confirmed?: string };
    key: string;
    from: string;
    to: string;
    amount: Amount;
    quote?: string;
    minimum?: Amount;
    payee?: PayeeDetails;
    mode: string;
    memo: string;
  };

  interface Payment {
    order: {
      account: string;
      payee?: PayeeDetails;
      key: string;
      from: string;
      to: string;
      amount: Amount;
      minimum: { exact?: Amount };
      memo: string;
      mode: string;
    };
    at: number;
    id: string | null;
    state: string;
    outcome: string;
    fee: Amount;
    minimum: Amount | null;
    outside_asset: string | null;
    attempt_log?: Attempt[];
    ended_at?: number;
    status?: { state: string; receipt: Word };
    return?: { minimum: Amount; came_back: Amount; restored?: Amount | null };
    sent: Amount;
    delivered: Amount;
    in_doubt: Amount;
    /** The console adds what has come back of a plain payment. */
    paid_back?: Amount;
    failure: { code: string; message: string; cause: string; next_step: string; advice: string } | null;
  }

  type Attempt = {
    at: number;
    count: number;
    took_ms?: number;
    route: { node: string }[];
    refused_by: string | null;
    code: string | null;
    message: string;
  };
  /** Its amounts may be below zero. */
  type Statement = { opening: Amount; closing: Amount; lines: Line[]; next: string | null };
  type Line = {
    at: number;
    kind: string;
    reference: string;
    description: string;
    counterparty: string;
    fee: Amount;
    amount: Amount;
    balance: Amount | null;
  };

  type Income = Record<
    | "method"
    | "customer_fees"
    | "forwarding_fees"
    | "surplus"
    | "spread"
    | "underwriting"
    | "recovered"
    | "losses"
    | "net_income",
    string
  >;

  type Payer = Record<string, string | null>;
  /** What the sender meant to arrive, if it said, and whether only a part has. */
  type Whole = { intended?: Amount | null; short?: boolean };

  type Review = Whole & {
    id: string;
    account: string;
    method: string;
    amount: Amount;
    at: number;
    state: string;
    is_arriving: boolean;
    payee?: PayeeDetails;
    payout?: Word & { screened: boolean; key: string | null; taken_by?: string };
    goes_to_origin?: boolean;
    payers_address?: string | null;
    deposit: { from: string | null } | null;
    memo: string;
    payer: Payer | null;
    return_address: string | null;
  };

  interface Activity {
    review?: Review;
    hedge?: Hedge;
    sent?: Payment;
    received?: Whole & {
      closed: boolean;
      at: number;
      method: string;
      delivered: Amount;
      memo: string;
      id: string | null;
      invoice: string | null;
      withheld: Amount;
      payee?: PayeeDetails;
      payer: Payer | null;
      return_address: string | null;
    };
    credit?: { at: number; method: string; amount: Amount; key: string };
    reversal?: Activity["credit"];
    fee?: Activity["credit"];
    /** The console adds the order of the payment that came back. */
    return?: NonNullable<Activity["credit"]> & { order?: Payment["order"] };
    invoice?: {
      id: string;
      expires_at: number;
      at: number;
      address: string;
      amount: Amount | null;
      received: Amount;
      state: string;
      reference: string;
    };
    payout?: {
      at: number;
      method: string;
      amount: Amount;
      key: string;
      to: string | null;
      state: string | { returned: string };
    };
  }
}
