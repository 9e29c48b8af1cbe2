// Package limitstest exceeds each limit of docs/limits.md on a node that runs under a memory cap.
// Its tests need Linux, and do not run under the race detector, whose shadow memory exceeds the cap.
//
// With -large they fill a group, a user's groups and a KeyPackage pool, and send 100 unfinished frames of 15 MiB, 26
// million empty requests, and 40,000 reads of 4 to 7 MiB whose responses they never take.
//
// Two other users exchange messages meanwhile, and -v prints the node's peak resident memory. The tests cannot fill the
// queues behind the gateway, because the node has no peer.
package limitstest
