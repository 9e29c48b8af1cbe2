// Package inbox defines the application's events, and keeps each until it is acknowledged (P7).
//
// Inbox.mutex precedes only the mutex of the persist.Writer, so Publish may be called under any other lock.
package inbox
