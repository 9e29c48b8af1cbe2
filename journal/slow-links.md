# Refreshing a blank tree on a slow link

**Problem.** `TestBlankTreeOnSlowLinkCannotStarveRefresh` revokes from a phone on whose link one commit takes 1.6 s,
while another member commits up to ten times a second. With 5,000 members (2 Mbit/s) that took 35 s. The smaller
variant for the race detector, 250 members at 0.1 Mbit/s, was expected to be easier and never finished.

Each figure is one run on two cores, from the report to the accepted commit, read from a trace of the requests.

| Change | Cause | 5,000 | 250 |
|---|---|---|---|
| None | | 35 s | not run |
| A longer first reservation for a resync | The 2 MB tree outlasted 3 s, and was downloaded twice | 16 s | over 150 s |
| Notifications only, once pushes delay a ping by 3 s | Commits under 64 KB are pushed. They filled the socket buffers, and one response took 57 s | not run | over 70 s |
| No background fetch during a reservation or a large attempt | A long transfer counted as a stall, so the backlog took the link and each reservation expired | 9 s | 38 s |

The last row also includes a smaller tree encoding (1.5 MB). The transfers of one resync take about 8 s in both cases.
At 0.1 Mbit/s, 13 s go to detecting the congestion and reconnecting, and the rest to three attempts, because reservations
start short and double.

The gateway already replaced pushes by notifications above 4 MB of queued output, but that is minutes on such a link, and
it cannot see the socket buffers. Credit from the device would bound the queue with no reconnection, but every client would
have to implement it. It was not built.

## Uploads and backlogs

At 12 kB/s a ping waited behind a 250 kB message, so the client took the node for silent and restarted the upload for ever. A node now
reports that a frame is arriving, which needs nothing new from a client. A second connection for revocations was not built: it would share the
link's queue and need a handshake on it. Instead each direction has a window and fragments, and the detector of the second row above is gone.

| One run each | Report to done |
|---|---|
| Behind a 250 kB upload, with progress reports alone | 41.8 s |
| With fragments | 2.8 s. The refresh invalidates the message, so it is uploaded twice and arrives after 42 s |
| Behind 750 kB of pushes | 4.5 s |

The first output window deadlocked. A gateway stops reading a client that has too many reads queued, and the acknowledgements were behind
those reads. The window is now suspended while the gateway does not read.

## Pings

In 0.3.0 the gateway keeps this delay and sends [heartbeats](heartbeats.md). A device pings only a node that is late.

A ping after each gap of 2 s is 0.17 a second for a device that gets 0.34 records a second (calculated). The delay now doubles with each ping
and shrinks with each push. In virtual time that gives 0.032 pings a second at that rate, 0.057 at 2.8 records a second and 0.053 for an idle
device. With a bound of 20 s for all devices, the 99th percentile of them left a silent zone after 18.7 s, so one with a recent push waits at most 9 s.
