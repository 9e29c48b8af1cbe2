// A member of one group, on ts-mls. It reads one JSON request a line from standard input and
// writes one JSON response a line. The fields and operations are documented in ../peer_test.go.
import { createInterface } from "node:readline"
import * as mls from "ts-mls"
import { encode } from "ts-mls/codec/tlsEncoder.js"
import { decodeVarLenType, varLenDataEncoder } from "ts-mls/codec/variableLength.js"
import { createGroupInfo } from "ts-mls/createCommit.js"
import { decodeRatchetTree } from "ts-mls/ratchetTree.js"

const suite = await mls.getCiphersuiteImpl(mls.getCiphersuiteFromName("MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519"))
const decodeMessage = (bytes) => mls.decodeMlsMessage(bytes, 0)[0]
const encodeMessage = (wireformat, body) => mls.encodeMlsMessage({ version: "mls10", wireformat, ...body })
const lifetimeSeconds = 24n * 60n * 60n

let keyPackage, state

// ts-mls expects one extension for each external sender, where RFC 9420 has one extension with a
// list. An external sender's signature does not cover the GroupContext, so it can be converted.
async function processExternalProposal(publicMessage) {
  const { groupContext } = state
  const extensionType = "external_senders"
  const { extensionData } = groupContext.extensions.find((extension) => extension.extensionType === extensionType)
  const [senders] = decodeVarLenType(mls.decodeExternalSender)(extensionData, 0)
  const extensions = senders.map((sender) => ({ extensionType, extensionData: mls.encodeExternalSender(sender) }))
  const converted = { ...state, groupContext: { ...groupContext, extensions } }
  const { newState } = await mls.processPublicMessage(converted, publicMessage, mls.emptyPskIndex, suite)
  state = { ...newState, groupContext }
}

const operations = {
  async create_key_package(request) {
    const now = BigInt(Date.now()) / 1000n
    keyPackage = await mls.generateKeyPackageWithKey(
      { credentialType: "basic", identity: request.Credential },
      mls.defaultCapabilities(),
      { notBefore: now - lifetimeSeconds, notAfter: now + lifetimeSeconds },
      [],
      { signKey: request.SigningSeed, publicKey: request.SigningPublicKey },
      suite,
    )
    return { Message: encodeMessage("mls_key_package", { keyPackage: keyPackage.publicPackage }) }
  },

  async join_group(request) {
    const { welcome } = decodeMessage(request.Message)
    const [tree] = decodeRatchetTree(request.Tree, 0)
    state = await mls.joinGroup(welcome, keyPackage.publicPackage, keyPackage.privatePackage, mls.emptyPskIndex, suite, tree)
  },

  async create_commit(request) {
    const extraProposals = request.Message ? [{ proposalType: "add", add: decodeMessage(request.Message) }] : []
    const result = await mls.createCommit({ state, cipherSuite: suite }, { extraProposals, wireAsPublicMessage: true })
    state = result.newState
    return { Message: mls.encodeMlsMessage(result.commit), Welcome: result.welcome && encodeMessage("mls_welcome", result) }
  },

  async process_message(request) {
    const message = decodeMessage(request.Message)
    if (message.publicMessage?.content.sender.senderType === "external") return processExternalProposal(message.publicMessage)
    const result = await mls.processMessage(message, state, mls.emptyPskIndex, mls.acceptAll, suite)
    state = result.newState
    return { Data: result.message }
  },

  async encrypt_message(request) {
    const result = await mls.createApplicationMessage(state, request.Data, suite)
    state = result.newState
    return { Message: encodeMessage("mls_private_message", result) }
  },

  // createGroupInfoWithExternalPub omits the vector header that RFC 9420 requires in ExternalPub.
  async export_group_info() {
    const { publicKey } = await suite.hpke.deriveKeyPair(state.keySchedule.externalSecret)
    const extension = { extensionType: "external_pub", extensionData: encode(varLenDataEncoder)(await suite.hpke.exportPublicKey(publicKey)) }
    const groupInfo = await createGroupInfo(state.groupContext, state.confirmationTag, state, [extension], suite)
    return { Message: encodeMessage("mls_group_info", { groupInfo }) }
  },

  describe_group() {
    const leaves = state.ratchetTree.filter((node) => node?.nodeType === "leaf")
    return { Data: state.keySchedule.epochAuthenticator, Members: leaves.map((node) => node.leaf.credential.identity) }
  },
}

const decodeField = (name, value) =>
  ["", "Operation", "Group"].includes(name) ? value : new Uint8Array(Buffer.from(value, "base64"))
const encodeField = (_name, value) => (value instanceof Uint8Array ? Buffer.from(value).toString("base64") : value)

for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line, decodeField)
  try {
    console.log(JSON.stringify((await operations[request.Operation](request)) ?? {}, encodeField))
  } catch (error) {
    console.log(JSON.stringify({ Error: error.stack }))
  }
}
