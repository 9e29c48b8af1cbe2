import { Database } from "../node_modules/@korvel/web/src/database.js";

// The test looks for the encryption key in the browser's files, so it chooses that key.
export async function runChecks() {
  const rawKey = crypto.getRandomValues(new Uint8Array(32));
  const generateKey = crypto.subtle.generateKey;
  crypto.subtle.generateKey = (algorithm, ...options) => crypto.subtle.importKey("raw", rawKey, algorithm, ...options);
  const database = new Database();
  await database.open("erased");
  crypto.subtle.generateKey = generateKey;
  const name = crypto.getRandomValues(new Uint8Array(24)).map((byte) => byte & 0x3f);
  for (let index = 0; index < 20; index++) {
    await database.writeChanges("device", [[Uint8Array.of(...name, index), new Uint8Array(2000)]]);
  }
  window.encryptionKey = rawKey.toHex();
  window.entryName = name.toHex();
  window.eraseDatabase = () => database.erase().then(() => (window.isErased = true));
}
