// What the map and the report read.

declare namespace Lab {
  interface Node {
    name: string;
    id: string;
    country: number;
    home: string;
    maker: boolean;
    methods: string[];
    console: string | null;
    status: Api.Status | null;
    links: Link[];
  }

  type Link = { peer: number; up: boolean | null; sent_usd: number; exposure_usd: number; bound_usd: number };

  interface Report {
    offered: number;
    fulfilled: number;
    fulfilled_per_s: number;
    fulfilled_share: number | null;
    rejected: Record<string, number>;
    mean_hops: number | null;
    latency_ms: { p50: number | null; p99: number | null };
    payments: { offered: number; complete: number; complete_share: number | null };
    timeline: Second[];
    audit: { violations: string[]; worst_loss_over_bound: number | null };
    hostile: { node: number; tried: Record<string, number>; gained_usd: number; bound_usd: number }[];
    missed: string[];
    timing?: Timing;
  }

  interface Timing {
    phases: { typical_ms: number; slowest_ms: number }[];
    timeline: { s: number; mean_ms: number[] }[];
  }

  /** The labels are those of the phases. */
  type TimingText = { labels: string[]; tables: { heads: string[]; rows: string[][] }[] };

  type Second = {
    s: number;
    offered: number;
    fulfilled: number;
    p99_ms: number | null;
    rejected: Record<string, number>;
  };
}
