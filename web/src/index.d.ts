import type { Device, ErrorCode } from "./generated.js";

export type * from "./generated.js";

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
  /** root_key of the cluster's profile. Without it, the device pins that of the first node that it reaches. */
  rootKey?: string;
  /** Separates several devices of one origin. */
  storeName?: string;
  /** Called if another tab owns the store. */
  onWaiting?(): void;
}

/** Resolves once this tab owns the store. It does not wait for the service. The device receives its own messages too. */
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
  /** Stores the application's own data, encrypted, atomically, durably and in the order of the calls. A null value deletes its key. */
  writeItems(items: [key: string, value: string | null][]): Promise<void>;
  /** Returns the items whose keys start with prefix, in the order of their UTF-8 keys. */
  listItems(prefix?: string): Promise<[key: string, value: string][]>;
  /** Stops the device and passes ownership to the next tab. Pending calls reject with "closed". */
  close(): Promise<void>;
  /** Deletes the device, the items and the encryption key, and closes. It does not revoke the device. */
  erase(): Promise<void>;
}
