# One list of calls for three packages

The first `mobile` and `web` each wrapped package `device` by hand, and had drifted when they were removed. The phone lacked `acknowledged`,
pending groups and progress, the browser lacked `key_package_rejected`, and they named four things differently. A new call took one edit for the phone and
three for the browser: the Go switch, the JavaScript method and its declaration.

| Option | Why not |
|---|---|
| A test that compares handwritten bindings | It finds a missing name, but each conversion still exists twice |
| One call that takes and returns JSON, on every platform | Kotlin and Swift get no types, or need a generator each, whose Swift nobody here can compile |
| Protocol messages as the records | Applications would need a protobuf runtime, and `Event` is not a message |
| Bind `mobile` for the browser too | Its lists, listeners and blocking lifecycle exist only because of `gobind` |

None of those was built. The list is ordinary Go, in `internal/binding`, with a few permitted types. The generator parses it, and writes the types that `gobind` needs, a table
for WebAssembly and the TypeScript declarations. The worker converts values by reflection and tells the page the names of the calls, so no JavaScript is generated.

A record returns to the SDK as an opaque token. For a review or a change that is the encoded message, so a field that the bindings lack survives.
An event's token is a key in a map of the process, because `device.Event` names its inbox entry in unexported fields. The map outlives a period in the
foreground. That is safe now that `Acknowledge` compares a digest of the entry.

An error has one code, and `outcome_unknown` hides the others. With a separate flag, an application that switches on the code would take
`not_member` for a refusal, and lose or repeat a message.

## Wrong guesses

- A browser test hung in the second link of an account, and a lost click was suspected. A new device does not know the revocation count, so its first sign-in is stale and the SDK asks for another.
