//go:build !js

package main

import "log"

func main() {
	log.Fatal(`this program runs only in a browser: build it with "npm pack" in the directory web`)
}
