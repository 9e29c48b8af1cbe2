//go:build !js

package transport

import "korvel.example/korvel/internal/proxydial"

var dialByEnvironment = proxydial.DialByEnvironment
