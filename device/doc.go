// Package device is the SDK for one device of a user.
//
// All of a user's devices, the siblings, share one MLS leaf in each group. A Device keeps that leaf
// usable without help from the application: it joins groups, follows their logs, replenishes
// KeyPackages, refreshes every leaf after a revocation, and resyncs a group that it cannot follow.
//
// An application does the following, in order:
//
//  1. It opens a store and dials the service (packages store and transport).
//  2. On first use it calls [Enrol], [BeginLink] or [Recover]. Afterwards it calls [Open].
//  3. It calls [Device.Receive] in a loop, and [Device.Acknowledge] once it has handled an event.
//  4. It closes the Device, then the client and the store.
//
// A Device is safe for concurrent use. A call that ends with its context's error may have taken
// effect.
package device
