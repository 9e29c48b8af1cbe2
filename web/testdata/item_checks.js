import { config, openSession, requireEqual, requireError } from "./helpers.js";

// These writes allocate enough for several garbage collections in the worker.
async function checkLargeWrites() {
  const session = await openSession({ ...config, storeName: "large" });
  for (let index = 0; index < 12; index++) {
    const timeout = new Promise((resolve) => setTimeout(resolve, 60_000, `write ${index} pending after 60 s`));
    requireEqual(await Promise.race([session.writeItems([["draft", "x".repeat(2 << 20)]]), timeout]), undefined);
  }
  await session.close();
}

async function checkWriteOrder() {
  const session = await openSession({ ...config, storeName: "order" });
  await Promise.all([session.writeItems([["draft", "x".repeat(16 << 20)]]), session.writeItems([["draft", null]])]);
  requireEqual(`${(await session.listItems()).length} items after the deletion`, "0 items after the deletion");
  await session.close();
}

async function openWithFullQuota(options) {
  const OriginalWorker = Worker;
  window.Worker = function (_, workerOptions) {
    return new OriginalWorker("/testdata/full_quota_worker.js", workerOptions);
  };
  try {
    return await openSession(options);
  } finally {
    window.Worker = OriginalWorker;
  }
}

// Only the user or a signed request may delete the items.
async function checkLockoutWithFullQuota() {
  const user = "esi";
  const options = { ...config, storeName: "quota", signIn: (nonce) => config.signIn(nonce, user) };
  let session = await openWithFullQuota(options);
  const device = await session.enrolDevice({ user, name: "browser" });
  await session.writeItems([["history", "text"]]);
  await device.revoke(await device.getDeviceId());
  await requireError(device.listDevices(), "revoked");
  await session.close().catch(() => {}); // The failed write has stopped the device.

  session = await openSession(options);
  await requireError(session.openDevice(), "revoked");
  requireEqual(String(await session.listItems()), "history,text");
  await session.close();
}

export async function runChecks() {
  await checkLargeWrites();
  await checkWriteOrder();
  await checkLockoutWithFullQuota();
}
