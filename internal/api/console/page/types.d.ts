// The replies that the pages read.

export interface Overview {
  nodes: Member[];
  collections: Collection[];
  cluster_version: number;
}

export interface Member {
  name: string;
  addr: string;
  roles: string[];
  zone?: string;
  cores: number;
  status_url: string;
  newest_version?: number;
  state: string;
  drained: boolean;
  vitals: Vitals | null;
}

export interface Vitals {
  pid: number;
  version: string;
  commit: string;
  coordinator: boolean;
  leader_of: string[];
  problems: {kind: string, detail: string}[] | null;
  values: Record<string, number>;
}

export interface Collection {
  name: string;
  aliases?: string[];
  restoring: boolean;
  shards: {name: string, replicas: string[], leader: string, stalled: boolean, growing: number}[];
  regions: {id: number, rows: number, added: number, owners: string[] | null}[];
}

export interface Definition {
  fields: {name: string, type: string, notes: string[]}[];
  settings: string[];
}

export interface RowsPage {
  key: string;
  columns: string[];
  rows: {key: string, score: number, values: Record<string, string>}[];
  more: boolean;
  milliseconds: number;
}

export type Point = {time: number} & Record<string, number | undefined>;

// A page fills an element once, and may return a function to be given each later overview.
export type Page = (main: HTMLElement, first: Overview) => ((now: Overview) => void) | void;

export interface SlowQuery {
  time: string;
  method: string;
  ms: number;
  collection?: string;
  caller?: string;
  level?: string;
  vectors?: number;
  exact?: boolean;
  limit?: number;
  filter?: string;
  error?: string;
  traceId?: string;
  stages?: {name: string, ms: number, node?: string}[] | null;
}

interface Note {
  time: string;
  caller: string;
  reason: string;
}

export interface KeyAudit {
  since: string;
  takedowns: {action: string, caller: string, reason?: string, hidden: string, erased?: string, rowUnknown?: boolean}[] | null;
  stillIn?: {collection: string, link: string, unread?: string}[] | null;
  bans: (Note & {lifted?: Note})[] | null;
  warnings?: string[] | null;
}

export interface AuditEvent {
  time: string;
  caller: string;
  action: string;
  collection?: string;
  detail?: string;
  outcome?: string;
}
