// The page's end of the connection to worker.js.

export class KorvelError extends Error {
  name = "KorvelError";

  constructor(code, message, options) {
    super(message, options);
    this.code = code;
  }
}

export class Channel {
  #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module" });
  #calls = new Map();
  #lastCallId = 0;
  #terminationError;

  constructor(signIn) {
    this.#worker.onmessage = ({ data }) => (data.signInId ? this.#runSignIn(signIn, data) : this.#handleReply(data));
    this.#worker.onerror = ({ message = "worker.js did not load" }) =>
      this.terminate(new KorvelError("unknown", `the worker has stopped: ${message}`));
  }

  // A function among the arguments, of which there is at most one, receives the call's progress.
  // An aborted call still waits for the worker's reply, so an event that raced the abort is not dropped.
  async callMethod(method, callArguments = [], signal = undefined) {
    if (this.#terminationError) throw this.#terminationError;
    signal?.throwIfAborted();
    const callId = ++this.#lastCallId;
    const callbackIndex = callArguments.findIndex((value) => typeof value === "function");
    const values = callbackIndex < 0 ? callArguments : callArguments.with(callbackIndex, null);
    try {
      this.#worker.postMessage({ callId, method, values, callbackIndex });
    } catch (cause) {
      throw new KorvelError("invalid_argument", `${method}: ${cause.message}`, { cause });
    }
    const cancelCall = () => this.#worker.postMessage({ cancelledCallId: callId });
    signal?.addEventListener("abort", cancelCall);
    try {
      return await new Promise((resolve, reject) => {
        this.#calls.set(callId, { resolve, reject, onProgress: callArguments[callbackIndex] });
      });
    } catch (error) {
      throw error.code === "cancelled" && signal?.aborted ? signal.reason : error;
    } finally {
      this.#calls.delete(callId);
      signal?.removeEventListener("abort", cancelCall);
    }
  }

  terminate(error = new KorvelError("closed", "the session is closed")) {
    this.#terminationError ??= error;
    this.#worker.terminate();
    for (const call of this.#calls.values()) call.reject(error);
  }

  #handleReply({ callId, progress, error, result }) {
    const call = this.#calls.get(callId);
    if (progress !== undefined) call?.onProgress?.(progress);
    else if (error) call?.reject(new KorvelError(error.code, error.message));
    else call?.resolve(result);
  }

  async #runSignIn(signIn, { signInId, nonce }) {
    try {
      const token = await signIn(nonce);
      if (typeof token !== "string") throw new TypeError(`signIn returned ${typeof token}, expected a string`);
      this.#worker.postMessage({ signInId, token });
    } catch (error) {
      this.#worker.postMessage({ signInId, error: String(error) });
    }
  }
}
