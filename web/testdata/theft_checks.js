import { config, openSession, receiveEvent, requireEqual, requireError } from "./helpers.js";

const openStore = (storeName, user) =>
  openSession({ ...config, storeName, signIn: (nonce) => config.signIn(nonce, user) });
const joinSorted = (values) => values.toSorted().join();

export async function runChecks() {
  const user = "esi";
  const laptopSession = await openStore("laptop", user);
  const laptop = await laptopSession.enrolDevice({ user, name: "laptop" });
  const onCode = (code) => laptop.approveLink(code);
  const phone = await (await openStore("phone", user)).linkDevice({ user, name: "phone", onCode });
  const laptopId = await laptop.getDeviceId();
  const [group, leftGroup] = [await laptop.createGroup(), await laptop.createGroup()];
  await laptop.addMembers(group, ["abena"]);
  await phone.sync();
  requireEqual(joinSorted(await phone.listGroups()), joinSorted([group, leftGroup]));
  await phone.removeMembers(group, ["abena"]);
  await phone.leaveGroup(leftGroup);
  requireEqual((await receiveEvent(phone, "removed")).groupId, leftGroup);

  await laptop.addMembers(group, ["kwame"]);
  await laptop.send(group, "wire the money");
  const message = await receiveEvent(phone, "message");
  requireEqual(joinSorted(await phone.listMembers(group)), "esi,kwame");
  await phone.send(group, "from the owner");
  await phone.setHidden(true); // That delays no step of the revocation.
  await phone.revoke(laptopId);
  const { device, groupId } = await receiveEvent(phone, "device_revoked");
  requireEqual([device.deviceId, device.name, device.actor, groupId].join(), [laptopId, "laptop", await phone.getDeviceId(), ""].join());
  const statuses = [];
  const { enforced, review } = await phone.watchRevocation(laptopId, (status) => statuses.push(status));
  requireEqual([statuses.at(-1).done, statuses.at(-1).review, enforced, review.open].join(), "true,,true,true");
  requireEqual((await phone.watchRevocation(laptopId, null)).done, true);
  await requireError(phone.decideReview(review.additions[0], [], []), "is not a Review");
  requireEqual((await phone.getRevocation(laptopId)).membershipChangeCount, 2);
  requireEqual((await phone.listDevices()).map(({ name, state }) => `${name} ${state}`).join(), "laptop revoked,phone active");
  await requireError(laptop.send(group, "text"), "revoked");
  await laptopSession.writeItems([["history", "text"]]);
  await phone.requestErasure(laptopId);
  while ((await phone.listDevices())[0].erasure.state !== "confirmed") await new Promise((resolve) => setTimeout(resolve, 50));
  await requireError(laptop.receive(), "erased");
  requireEqual((await laptopSession.listItems("")).length, 0);

  const since = 1;
  const formatPosition = (position) => [position.groupId, position.sequence, position.epoch, position.unixMs].join();
  const sent = await phone.listSentMessages(laptopId, since);
  requireEqual(sent.map(formatPosition).join(), formatPosition(message));
  requireEqual(sent[0].sequence, message.sequence);
  await requireError(phone.listSentMessages(laptopId, "yesterday"), "invalid_argument");
  const formatChanges = (changes) => joinSorted(changes.map((change) => `${change.user} ${change.kind} ${change.state}`));
  requireEqual(formatChanges(await phone.listMembershipChanges(laptopId, since)), "abena added undoable,kwame added undoable");
  requireEqual(formatChanges(await phone.undoAllMembershipChanges(laptopId, since)), "abena added undone,kwame added undone");

  const session = await openStore("replacement", user);
  const number = await phone.getSafetyNumber(user);
  requireEqual([/^(\d{5} ){7}\d{5}$/.test(number.digits), number.mismatchedGroupIds.length].join(), "true,0");
  const identity = { user, name: "replacement" };
  await requireError(session.recoverDevice(identity), "approval_required");
  const replacement = await session.recoverDevice({ ...identity, onCode: (code) => phone.approveRecovery(code) });
  await replacement.sync();
  requireEqual((await replacement.getSafetyNumber(user)).digits === number.digits, false);
  requireEqual((await replacement.listGroups()).includes(group), true);
  await requireError(phone.send(group, "text"), "revoked");
}
