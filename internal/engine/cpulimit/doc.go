// Package cpulimit runs public-key work in a bounded number of slots, by priority. Its mutex precedes no other lock.
package cpulimit
