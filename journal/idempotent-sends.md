# Repeating a send after a restart

## Problem

The service recognises a repeated request, but a restarted application encrypts its text again. If only the reply was lost,
the message was delivered twice.

## Options

| Option | Assessment |
|---|---|
| The service stores each key | Not built. A row, a read and a deletion for each message, which `duplicate-messages.md` avoids |
| Receivers drop repeated keys | Not built. Every device stores every key, and other implementations would not |
| The sender stores the request under the key | Chosen |

The request is written in the flush that already precedes each ciphertext. A repeated call submits the same bytes, and the
service answers with the original position, accepts them, or refuses them for good. Only then is the text encrypted again, so
at most one request of a key can ever be accepted.

The store holds a hash of the key and an HMAC of the text under the key. A plain hash of the text would let a thief confirm
guesses of messages whose keys are deleted.

## Failures

- The first API was a variadic option of `Send`. That broke the simulator's interface with a `Send` method, as it would an
  application's. It is now `SendWithKey`.
- A repeated call first returned the stored position with no request. After a restore of the service, that acknowledged a
  lost message. It now reads that one record first.
