// Package stolen is the simulator's model of a stolen device: a copy of one
// device's secrets that ignores the SDK's rules and never deletes a key.
//
// During a run, Perform sends the requests of a workload's stolen_device_actions
// to the simulated cluster. After the run, ReadAccountLog and ReadGroupLog give
// the copy every log record and report which epochs its keys yield (P3)
// and which messages they decrypt (P8).
//
// A stolen device's secrets are copied at the end of set-up, 3 s before its user's first report, and at the end. The
// copies never delete a key. They get the account log and the log of every group of the user, evicted ones included,
// with the Welcomes that added the user after set-up. Each kind of secret is tried on the following:
//
//   - Group states: every commit and message after the theft.
//   - Leaf and path keys: the tree after each change of the user's leaf, in which none may remain. Every later update
//     path, once the public key has appeared; otherwise 50,000 trials for each device.
//   - Operation secrets: every later leaf of the user from a commit or an Update, whichever epoch it names. The
//     generation that the leaf names, which a sibling's keys reveal, is tried in every held epoch. The first 64
//     generations, and two more for each group, are tried for 65,536 trials in each worker, and for at least one leaf
//     of each device.
//   - Device key: deposits of message keys for evicted users, refused and replaced ones included, with the same limit.
//     Only those that devices of the same worker sent.
//
// A Replacement's init key and leaf key are searched in the same way, among the held seeds and operation secrets of
// KeyPackages. That covers the first 64 to 2,048 generations, as far as another 65,536 trials in each worker reach.
// Leaves from other KeyPackages are tested only for the epoch that they name. With no surviving device, the copies get
// neither the account log nor the logs of groups that another worker owns. They get no sealed epoch, which is not in
// the log. TestRevokedRatchetsOpenNoLaterSealedEpoch tries those.
package stolen
