# The SDK in a browser

## Problem

`device` did not build for `GOOS=js`, because of SQLite. It also linked gRPC, which its default transport does not use,
because the generated services shared a package with the messages.

## Decisions

| Subject | Rejected | Chosen |
|---|---|---|
| SQLite | A package of its own, which would change every application's `store.OpenSQLite` | A build constraint |
| gRPC | A build tag, which leaves the default either large or without the Admin client | The services in their own file and package, and the transport as `Config.OpenStream` |
| WebSocket | `github.com/coder/websocket` 1.8.15 | `syscall/js` directly |

The library compiled, and was dropped after reading its source. Its `Close` holds a mutex until the closing handshake ends, and a
cancelled read and its error listener both wait for that mutex. A silent node never answers the handshake, and that is when the
client must move quickly. The browser test therefore pauses the device's node and requires the next message.

The test program is 20.9 MB, or 4.8 MB with gzip. Nothing has been tried to reduce that.
