//go:build !js

package transport

import "korvel.example/korvel/internal/platform/proxydial"

var dialByEnvironment = proxydial.DialByEnvironment
