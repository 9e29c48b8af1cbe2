package main

import (
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	m.Run()
}
