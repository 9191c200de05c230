// The parts of a hub's answers that its console reads.

declare namespace Hub {
  interface Member {
    key: string;
    name: string | null;
    connected: boolean;
    available: Record<string, Api.Amount>;
  }

  interface Withdrawal {
    number: number;
    member: string;
    name: string | null;
    asset: string;
    amount: Api.Amount;
    at: number;
    returns: string | null;
    note: string;
    fingerprint: string;
  }

  interface Day {
    day: string;
    closed_at: number;
    assets: Record<"asset" | "available" | "in_holds" | "pending_withdrawals" | "owed", string>[];
  }
}
