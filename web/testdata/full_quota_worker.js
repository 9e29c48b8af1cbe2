// The package's worker in an origin whose quota refuses the first write of the lockout row.

import "/node_modules/@korvel/web/src/worker.js";

const { put } = IDBObjectStore.prototype;
let hasFailed = false;

IDBObjectStore.prototype.put = function (value, key) {
  if (!hasFailed && key instanceof Uint8Array && new TextDecoder().decode(key) === "lockout") {
    hasFailed = true;
    throw new DOMException("the quota is exceeded", "QuotaExceededError");
  }
  return put.call(this, value, key);
};
