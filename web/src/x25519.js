// Gives package curve25519 the browser's X25519. Import it before the Go program starts.

const KEY_BYTES = 32;
const ALGORITHM = "X25519";
// The PKCS #8 encoding of a private key (RFC 8410 section 7), without the key's bytes.
const PRIVATE_KEY_PREFIX = [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x6e, 4, 0x22, 4, 0x20];
const encodedScalar = new Uint8Array([...PRIVATE_KEY_PREFIX, ...new Uint8Array(KEY_BYTES)]);

async function multiplyPoint(scalar, point) {
  encodedScalar.set(scalar, PRIVATE_KEY_PREFIX.length); // importKey copies it before it returns.
  const privateKey = await crypto.subtle.importKey("pkcs8", encodedScalar, ALGORITHM, true, ["deriveBits"]);
  if (!point) {
    // The import has computed the public key.
    const { x } = await crypto.subtle.exportKey("jwk", privateKey);
    return Array.from(atob(x.replaceAll("-", "+").replaceAll("_", "/")), (character) => character.charCodeAt(0));
  }
  const publicKey = await crypto.subtle.importKey("raw", point, ALGORITHM, true, []);
  return new Uint8Array(await crypto.subtle.deriveBits({ name: ALGORITHM, public: publicKey }, privateKey, 8 * KEY_BYTES));
}

// The arguments and the result are concatenations of 32-byte values. Without points, each point is the base point.
globalThis.korvelMultiplyPoints = async (scalars, points) => {
  const results = new Uint8Array(scalars.length);
  const computeResult = async (_, index) => {
    const [start, end] = [index * KEY_BYTES, (index + 1) * KEY_BYTES];
    results.set(await multiplyPoint(scalars.subarray(start, end), points?.subarray(start, end)), start);
  };
  await Promise.all(Array.from({ length: scalars.length / KEY_BYTES }, computeResult));
  return results;
};
