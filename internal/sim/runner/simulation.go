package runner

import (
	"context"
	"net"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/signin"
	"korvel.example/korvel/internal/sim/history"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/sibling"
	"korvel.example/korvel/internal/sim/simnet"
)

// Simulation runs the cluster and all devices in the worker's process, in virtual time. Such a run has no
// latency probe, since its load generator is never late, and does not measure the nodes' processes.
type Simulation interface {
	localcluster.Simulation
	// DialAsDevice opens the connections of background devices and administrators.
	DialAsDevice(ctx context.Context, address string) (net.Conn, error)
	// StartPhone returns the sockets of a sibling with a link of its own.
	StartPhone(roundTrip time.Duration, mbitPerSecond float64) *simnet.Process
	// RunMeasuredPhase runs beside the traffic until ctx ends, and returns the faults that it has injected and healed.
	RunMeasuredPhase(ctx context.Context, cluster *localcluster.Cluster, start time.Time) ([]*history.Fault, error)
}

func (w *worker) dialNode(ctx context.Context, address string) (net.Conn, error) {
	if w.Simulation != nil {
		return w.Simulation.DialAsDevice(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// buildSignIn takes an empty organization for the default one.
func (w *worker) buildSignIn(organization, user string) engine.SignInFunc {
	if w.Simulation != nil {
		return w.cluster.BuildSignIn(organization, user)
	}
	return func(ctx context.Context, nonce string) (string, error) {
		return signin.FetchOrganizationToken(ctx, w.profile.IssuerURL, organization, user, nonce)
	}
}

func (r *revocation) startSiblingProcess(ctx context.Context, s *siblingDevice) (*sibling.Process, error) {
	w := r.worker
	if w.Simulation == nil {
		return sibling.Start(ctx, s.config, w.logFile, s, r.routeStatus)
	}
	phone := w.Simulation.StartPhone(s.config.RoundTrip, s.config.MbitPerSecond)
	return sibling.StartInProcess(ctx, s.config, sibling.Surroundings{
		DialContext: phone.DialContext, CloseSockets: func() { phone.Kill(false) },
		SignIn: w.buildSignIn("", s.config.User), Logger: w.logger.With("device", s.index),
	}, s, r.routeStatus)
}

func (w *worker) runSimulation(ctx context.Context, start time.Time) {
	if w.Simulation != nil {
		faults, err := w.Simulation.RunMeasuredPhase(ctx, w.cluster, start)
		w.reportError("inject the simulation's faults", err)
		w.recorder.Record(&history.History{Faults: faults})
	}
}
