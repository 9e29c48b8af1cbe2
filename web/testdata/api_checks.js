import { config, openSession, receiveEvent, requireEqual, requireError } from "./helpers.js";

const INBOX_PREFIX = "inbox/";

export async function runChecks() {
  const readResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
  const identity = { user: "abena", name: "browser" };

  await requireError(openSession({ ...config, addresses: [`https://${config.addresses[0]}`] }), "is not host:port");
  await requireError(openSession({ ...config, rootKey: "AAAA" }), "is not 32 bytes in base64");
  let session = await openSession({ ...config, signIn: () => Promise.reject(new Error("popup closed")) });
  await requireError(session.openDevice(), "not_enrolled");
  await requireError(session.recoverDevice(identity), "sign_in KorvelError: ");
  const controller = new AbortController();
  await requireError(openSession({ ...config, signal: controller.signal, onWaiting: () => controller.abort() }), "AbortError");
  await session.close();

  session = await openSession(config);
  let device = await session.recoverDevice(identity);
  await requireError(session.openDevice(), "already_enrolled");
  await requireError(device.receive({ signal: AbortSignal.timeout(10) }), "TimeoutError");
  const group = await device.createGroup();
  await requireError(device.send("xyz", "text"), "invalid_argument");
  await requireError(device.send(group, 7), "invalid_argument");
  await requireError(device.revoke("00"), "is not 64 hexadecimal digits");
  await requireError(device.addMembers(group, ["nobody"]), "no_key_package");
  await requireError(device.acknowledge([{ token: "1" }]), "invalid_argument");
  await requireError(device.acknowledge([null]), "events: device: invalid argument: got null, expected object");
  await requireError(device.addMembers(group, [1n]), "got uint64, expected string");
  await requireError(device.addMembers(group, [Symbol()]), "invalid_argument");
  await requireError(device.listMembers(), "groupId: device: invalid argument: got undefined");
  await requireError(device.watchRevocation(await device.getDeviceId(), {}), "expected a function or null");
  const receiveMessage = () => receiveEvent(device, "message");
  await device.send(group, "acknowledged");
  await device.acknowledge([await receiveMessage()]);
  const { sequence } = await device.sendWithKey(group, "secret text", "k");
  requireEqual((await receiveMessage()).sequence, sequence);
  await session.writeItems([["a/1", "secret text"], ["a/2", ""], ["a/3", "x"], ["a/3", null], ["b", "x"]]);
  await Promise.all([requireError(receiveMessage(), "closed"), session.close()]);

  session = await openSession(config);
  device = await session.openDevice();
  requireEqual((await receiveMessage()).sequence, sequence);
  requireEqual((await device.sendWithKey(group, "secret text", "k")).sequence, sequence);
  requireEqual(String(await session.listItems("a/")), "a/1,secret text,a/2,");

  const openDatabase = async () => {
    const [bucketName] = (await navigator.storageBuckets?.keys()) ?? [];
    const factory = bucketName ? (await navigator.storageBuckets.open(bucketName)).indexedDB : indexedDB;
    return readResult(factory.open("korvel:default"));
  };
  let database = await openDatabase();
  const readTable = (table) => readResult(database.transaction(table).objectStore(table).getAll());
  const readRecords = async () => [...(await readTable("device")), ...(await readTable("application"))];
  requireEqual((await readTable("key"))[0].extractable, false);
  requireEqual((await readRecords()).some(([, value]) => new TextDecoder().decode(value).includes("secret text")), false);

  // A damaged event becomes a gap, as on SQLite.
  await device.send(group, "damaged");
  await device.sync();
  await session.close();
  const table = database.transaction("device", "readwrite").objectStore("device");
  const inboxKey = (await readResult(table.getAllKeys())).findLast((key) => new TextDecoder().decode(key).startsWith(INBOX_PREFIX));
  await readResult(table.put([new Uint8Array(12), new ArrayBuffer(32)], inboxKey));
  session = await openSession(config);
  requireEqual(Number((await receiveEvent(await session.openDevice(), "gap")).groupId), 0);

  database.close();
  await session.erase();
  database = await openDatabase();
  requireEqual((await readRecords()).length, 0);
}
