/** Hexadecimal identifiers. */
export type GroupId = string;
export type DeviceId = string;

export type ErrorCode =
  | "revoked" | "deactivated" | "storage" | "closed" | "offline" | "not_enrolled" | "already_enrolled" | "not_member"
  | "already_member" | "no_key_package" | "quota_exceeded" | "invalid_argument" | "unknown_link_code"
  | "approval_required" | "failed";

export class KorvelError extends Error {
  private constructor();
  readonly code: ErrorCode;
}

export interface CallOptions {
  /** A call retries until this aborts, and then rejects with its reason. It may still have taken effect. */
  signal?: AbortSignal;
}

export interface SessionOptions extends CallOptions {
  /** The nodes, as host:port. */
  addresses: string[];
  /** Makes the user authenticate again, and returns an OIDC ID token that contains nonce. */
  signIn(nonce: string): Promise<string>;
  /** Pins the Ed25519 keys, in base64, that sign credentials. */
  issuerKeys?: string[];
  /** Separates several devices of one origin. */
  storeName?: string;
  /** Called if another tab owns the store. */
  onWaiting?(): void;
}

/** Resolves once this tab owns the store. It does not wait for the service. */
export function openSession(options: SessionOptions): Promise<Session>;

export interface NewDeviceOptions extends CallOptions {
  user: string;
  name: string;
}

/** Exclusive ownership of a store, which holds at most one device. */
export interface Session {
  /** Resumes the stored device, or rejects with "not_enrolled". */
  openDevice(): Promise<Device>;
  /** Creates the account with this as its first device. */
  enrolDevice(options: NewDeviceOptions): Promise<Device>;
  /** Resolves after a sibling has approved the code. After a reload, a new call needs no second approval. */
  linkDevice(options: NewDeviceOptions & { onCode(code: string): void }): Promise<Device>;
  /**
   * Replaces all of the user's devices with this one. After a reported theft, it passes a code to onCode, waits for its
   * approval and signs in again. Without onCode it then rejects with "approval_required".
   */
  recoverDevice(options: NewDeviceOptions & { onCode?(code: string): void }): Promise<Device>;
  /** Stores the application's own data, encrypted, atomically and durably. A null value deletes its key. */
  writeItems(items: [key: string, value: string | null][]): Promise<void>;
  /** Returns the items whose keys start with prefix, in the order of their UTF-8 keys. */
  listItems(prefix?: string): Promise<[key: string, value: string][]>;
  /** Stops the device and passes ownership to the next tab. Pending calls reject with "closed". */
  close(): Promise<void>;
  /** Deletes the device, the items and the encryption key, and closes. It does not revoke the device. */
  erase(): Promise<void>;
}

export interface Device {
  readonly id: DeviceId;
  readonly user: string;
  /** Waits until the device is current in every group. A connected device stays current without it. */
  sync(options?: CallOptions): Promise<void>;
  /** Pass `document.hidden` whenever it changes. In the background, messages arrive in batches, up to 10 s late. */
  setBackground(isBackground: boolean): Promise<void>;
  createGroup(options?: CallOptions): Promise<GroupId>;
  listGroups(): Promise<GroupId[]>;
  listMembers(group: GroupId): Promise<string[]>;
  addMembers(group: GroupId, users: string[], options?: CallOptions): Promise<Position>;
  removeMembers(group: GroupId, users: string[], options?: CallOptions): Promise<Position>;
  leaveGroup(group: GroupId, options?: CallOptions): Promise<void>;
  /** For 7 days, calls with one group and idempotency key log one message, also across reloads. */
  send(group: GroupId, content: string | Uint8Array, options?: CallOptions & { key?: string }): Promise<Position>;
  /** Waits for the next event, including own messages. A later session gets it again unless it is acknowledged. */
  receive(options?: CallOptions): Promise<DeviceEvent>;
  acknowledge(...events: DeviceEvent[]): Promise<void>;
  approveLink(code: string, options?: CallOptions): Promise<DeviceId>;
  /** Lets the device that shows code replace all others, including this one. */
  approveRecovery(code: string, options?: CallOptions): Promise<void>;
  listDevices(options?: CallOptions): Promise<DeviceInfo[]>;
  /** Resolves once the revocation is recorded. The refresh runs in the background, and resumes after a reload. */
  revoke(device: DeviceId, options?: CallOptions): Promise<RevocationStatus>;
  getRevocation(device: DeviceId, options?: CallOptions): Promise<RevocationStatus>;
  /** Resolves when the revocation is done. */
  watchRevocation(
    device: DeviceId, options?: CallOptions & { onProgress?(status: RevocationStatus): void },
  ): Promise<RevocationStatus>;
  /** Returns the positions of the messages that a revoked device sent, oldest first. */
  listSentMessages(device: DeviceId, since: Date, options?: CallOptions): Promise<SentMessage[]>;
  listMembershipChanges(device: DeviceId, since: Date, options?: CallOptions): Promise<MembershipChange[]>;
  undoAllMembershipChanges(device: DeviceId, since: Date, options?: CallOptions): Promise<MembershipChange[]>;
}

export interface Position {
  sequence: bigint;
  epoch: bigint;
}

export interface SentMessage extends Position {
  group: GroupId;
  unixMs: number;
}

export interface DeviceEvent extends Position {
  kind: "message" | "gap" | "joined" | "removed" | "malformed_commit" | "restored" | "members_changed";
  group: GroupId;
  sender: string;
  plaintext: Uint8Array;
  /** The inclusive end of a gap. */
  lastSequence: bigint;
  changes: {
    user: string;
    kind: "added" | "joined_externally" | "removed" | "removed_by_service" | "replaced" | "resynced" | "evicted";
  }[];
  /** When the service accepted the record. */
  unixMs?: number;
}

export interface DeviceInfo {
  id: DeviceId;
  name: string;
  state: "linking" | "active" | "revoked";
  connected: boolean;
  createdUnixMs: number;
  lastSeenUnixMs: number;
}

export interface RevocationStatus {
  acknowledged: boolean;
  /** No group accepts a message that the revoked device could decrypt. */
  sealed: boolean;
  done: boolean;
  refreshedCount: number;
  evictedCount: number;
  pendingCount: number;
  unsealedCount: number;
  /** Only getRevocation fills this and membershipChangeCount. */
  pending: { group: GroupId; reason: string; sealed: boolean }[];
  membershipChangeCount?: number;
}

export interface MembershipChange {
  group: GroupId;
  user: string;
  actor: string;
  kind: "added" | "removed" | "left";
  state: "undoable" | "undone" | "superseded" | "needs_add" | "group_empty" | "needs_administrator";
  unixMs: number;
}
