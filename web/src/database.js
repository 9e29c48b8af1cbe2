// The IndexedDB database of one device. Values are encrypted with AES-GCM under a non-extractable key.

const KEY_TABLE = "key";
const ENCRYPTED_TABLES = ["device", "application"];
const NONCE_BYTES = 12;

// wasm/store.go recognises this error by its name.
class CorruptValueError extends Error {
  name = "CorruptValueError";
}

function waitForRequest(request) {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

// Runs addRequests in one transaction, and resolves once that is on disk.
function runTransaction(connection, tableNames, addRequests) {
  return new Promise((resolve, reject) => {
    const transaction = connection.transaction(tableNames, "readwrite", { durability: "strict" });
    transaction.oncomplete = () => resolve();
    transaction.onabort = () => reject(transaction.error ?? new Error("the transaction was aborted"));
    try {
      addRequests(transaction);
      transaction.commit();
    } catch (error) {
      reject(error);
      transaction.abort();
    }
  });
}

function buildPrefixRange(prefix) {
  const end = prefix.slice(0, prefix.findLastIndex((byte) => byte < 0xff) + 1);
  if (end.length === 0) return IDBKeyRange.lowerBound(prefix);
  end[end.length - 1]++;
  return IDBKeyRange.bound(prefix, end, false, true);
}

// Chromium keeps a deleted database in its files, unless that had a storage bucket of its own. Firefox has no buckets, and
// deletes a database's files. A database from before a browser had buckets stays where it is.
async function selectBucketName(name) {
  if (!navigator.storageBuckets || (await indexedDB.databases()).some((existing) => existing.name === name)) return undefined;
  const digest = new BigUint64Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(name)));
  return `korvel-${digest[0]}-${digest[1]}`; // A bucket's name has at most 64 digits, lower-case letters and hyphens.
}

// Keys and values are Uint8Arrays. The caller holds the database's Web Lock.
export class Database {
  #connection;
  #bucketName;
  // Unless a bucket's IDBFactory stays referenced, Chromium eventually never completes the write of a large value.
  #factory;
  #encryptionKey;

  async open(name) {
    this.#bucketName = await selectBucketName(name);
    const bucket = this.#bucketName && (await navigator.storageBuckets.open(this.#bucketName, { persisted: true }));
    this.#factory = bucket?.indexedDB ?? indexedDB;
    const request = this.#factory.open(name, 1);
    request.onupgradeneeded = () => {
      for (const table of [KEY_TABLE, ...ENCRYPTED_TABLES]) request.result.createObjectStore(table);
    };
    this.#connection = await waitForRequest(request);
    this.#encryptionKey = await waitForRequest(this.#beginRead(KEY_TABLE).get(0));
    if (this.#encryptionKey) return;
    const key = await crypto.subtle.generateKey({ name: "AES-GCM", length: 256 }, false, ["encrypt", "decrypt"]);
    await runTransaction(this.#connection, [KEY_TABLE, ...ENCRYPTED_TABLES], (transaction) => {
      for (const table of ENCRYPTED_TABLES) transaction.objectStore(table).clear();
      transaction.objectStore(KEY_TABLE).put(key, 0);
    });
    this.#encryptionKey = key;
  }

  // Replaces the database by an empty one. Clearing its tables would leave the key and the values in the browser's files.
  async erase() {
    const { name } = this.#connection;
    this.#connection.close();
    await (this.#bucketName ? navigator.storageBuckets.delete(this.#bucketName) : waitForRequest(indexedDB.deleteDatabase(name)));
    await this.open(name);
  }

  // Returns undefined if key is absent.
  async getValue(table, key) {
    const record = await waitForRequest(this.#beginRead(table).get(key));
    return record && this.#decryptRecord(key, record);
  }

  // Returns the keys that start with prefix, in ascending order.
  async scanKeys(table, prefix) {
    const keys = await waitForRequest(this.#beginRead(table).getAllKeys(buildPrefixRange(prefix)));
    return keys.map((key) => new Uint8Array(key));
  }

  // Returns the [key, value] pairs whose keys start with prefix, in ascending order.
  async scanPrefix(table, prefix) {
    const objectStore = this.#beginRead(table);
    const range = buildPrefixRange(prefix);
    const requests = [objectStore.getAllKeys(range), objectStore.getAll(range)];
    const [keys, records] = await Promise.all(requests.map(waitForRequest));
    const values = await Promise.all(keys.map((key, index) => this.#decryptRecord(key, records[index])));
    return keys.map((key, index) => [new Uint8Array(key), values[index]]);
  }

  // Applies [key, value] pairs in order and atomically. A null value deletes its key.
  async writeChanges(table, changes) {
    const records = await Promise.all(changes.map(([key, value]) => value && this.#encryptValue(key, value)));
    await runTransaction(this.#connection, [table], (transaction) => {
      const objectStore = transaction.objectStore(table);
      for (const [index, [key]] of changes.entries()) {
        if (records[index]) objectStore.put(records[index], key);
        else objectStore.delete(key);
      }
    });
  }

  #beginRead(table) {
    return this.#connection.transaction(table).objectStore(table);
  }

  async #encryptValue(key, value) {
    const iv = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    return [iv, await crypto.subtle.encrypt({ name: "AES-GCM", iv, additionalData: key }, this.#encryptionKey, value)];
  }

  async #decryptRecord(key, [iv, ciphertext]) {
    const algorithm = { name: "AES-GCM", iv, additionalData: key };
    try {
      return new Uint8Array(await crypto.subtle.decrypt(algorithm, this.#encryptionKey, ciphertext));
    } catch (cause) {
      if (cause.name !== "OperationError") throw cause;
      throw new CorruptValueError(`the value of key [${new Uint8Array(key)}] failed authentication`, { cause });
    }
  }
}
