import { config, openSession, requireEqual } from "./helpers.js";

export async function runChecks() {
  const user = "esi";
  const openStore = (storeName) => openSession({ ...config, storeName, signIn: (nonce) => config.signIn(nonce, user) });
  const phone = await (await openStore("phone")).enrolDevice({ user, name: "phone" });
  for (const name of ["tablet", "laptop"]) {
    const sibling = await (await openStore(name)).linkDevice({ user, name, onCode: (code) => phone.approveLink(code) });
    const id = await sibling.getDeviceId();
    await phone.revoke(id);
    await phone.watchRevocation(id, null);
  }
  const devices = await phone.listDevices();
  const [earlier, later] = ["tablet", "laptop"].map((name) => devices.find((device) => device.name === name).revocationCount);
  requireEqual(`${earlier} < ${later} is ${earlier < later}`, `${earlier} < ${later} is true`);
}
