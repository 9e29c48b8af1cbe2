package device_test

import (
	"context"
	"log"
	"testing"

	"korvel.example/korvel/internal/sim/localcluster"
)

var cluster *localcluster.Cluster

func TestMain(m *testing.M) {
	localcluster.RunNodeIfRequested()
	cluster = requireValue(localcluster.Start(context.Background(), localcluster.Options{}))
	m.Run()
	if err := cluster.Close(); err != nil {
		log.Fatal(err)
	}
}
