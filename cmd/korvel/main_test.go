package main

import (
	"testing"

	"korvel.example/korvel/internal/localcluster"
)

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	m.Run()
}
