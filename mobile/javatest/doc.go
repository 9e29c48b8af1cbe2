// Package javatest pins the modules with which the script run binds package mobile.
package javatest

import _ "korvel.example/korvel/mobile" // Keeps the requirement in go.mod.
