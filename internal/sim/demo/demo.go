// Package demo revokes a stolen laptop on a local cluster and checks the result by trying it.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/sim/fixture"
	"korvel.example/korvel/internal/sim/localcluster"
	"korvel.example/korvel/internal/sim/stolen"
)

// MaxGroupCount is the largest Options.GroupCount.
const MaxGroupCount = 10000

// Options configures Run.
type Options struct {
	GroupCount int
	Output     io.Writer
	// IsTerminal redraws the progress bar on one line.
	IsTerminal bool
}

type demo struct {
	Options
	*fixture.Fixture
	laptop, phone, tablet *fixture.Device
	// colleagues[i % len(colleagues)] is a member of groups[i].
	colleagues []*fixture.Device
	groups     []engine.GroupID

	stolenSecrets  *engine.Secrets
	claimedPackage *engine.KeyPackage
	control, probe fixture.Probe
	intrusion
}

// Run runs the demo and returns an error if any step or check fails.
func Run(ctx context.Context, options Options) (err error) {
	if options.GroupCount < 1 || options.GroupCount > MaxGroupCount {
		return fmt.Errorf("the group count is %d, expected 1 to %d", options.GroupCount, MaxGroupCount)
	}
	d := &demo{Options: options}
	if d.Fixture, err = fixture.Start(ctx, localcluster.Options{}); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	d.printLine("Started delivery nodes on %v.", d.Cluster.ClientAddresses())
	for _, step := range []func(context.Context) error{
		d.createDevices, d.createGroups, d.prepareIntrusion, d.stealLaptop, d.changeMembers, d.revokeLaptop,
		d.checkLockout, d.checkSecrecy, d.checkKeyPackage, d.checkSiblings, d.undoChanges,
	} {
		stepContext, cancel := context.WithTimeout(ctx, 10*time.Minute)
		err := step(stepContext)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.Output, format+"\n", arguments...)
}

func (d *demo) stealLaptop(ctx context.Context) (err error) {
	if d.stolenSecrets, err = d.laptop.ExportSecrets(); err != nil {
		return err
	}
	if d.claimedPackage, err = d.colleagues[0].ClaimKeyPackage(ctx, owner); err != nil {
		return err
	}
	d.printLine("A thief takes the laptop, with every key on it.")
	d.control, err = fixture.SendProbe(ctx, d.groups, d.colleagues...)
	return err
}

func (d *demo) revokeLaptop(ctx context.Context) (err error) {
	stopTraffic := d.startTraffic(ctx)
	defer func() { err = errors.Join(err, stopTraffic()) }()
	d.printLine("\nThe phone revokes the laptop.")
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // P3
	defer cancel()
	bar := progressBar{output: d.Output, isTerminal: d.IsTerminal, start: time.Now()}
	status, err := d.phone.Revoke(ctx, d.laptop.ID())
	if err != nil {
		return fmt.Errorf("revoke the laptop: %w", err)
	}
	bar.drawStatus(status)
	if _, err := d.phone.WatchRevocation(ctx, d.laptop.ID(), bar.drawStatus); err != nil {
		return fmt.Errorf("wait for the revocation: %w", err)
	}
	d.printLine("Sealed after %d ms: from then on no group accepted a message that the laptop can read.", bar.sealTime.Milliseconds())
	return nil
}

func (d *demo) checkLockout(ctx context.Context) error {
	if err := d.VerifyLockout(ctx, d.stolenSecrets, d.groups[0]); err != nil {
		return err
	}
	d.printLine("\nok  All %d nodes refuse the laptop.", len(d.Cluster.Nodes()))
	return nil
}

func (d *demo) checkSecrecy(ctx context.Context) error {
	thief, err := stolen.Load(stolen.Config{Secrets: d.stolenSecrets})
	if err != nil {
		return err
	}
	if d.probe, err = fixture.SendProbe(ctx, d.groups, d.colleagues...); err != nil {
		return err
	}
	if err := d.VerifySecrecy(ctx, thief, d.phone, d.control, d.probe); err != nil {
		return err
	}
	d.printLine("ok  Given every log, the laptop decrypts an old message in all %d groups and a new one in none.", len(d.groups))
	return nil
}

func (d *demo) checkKeyPackage(ctx context.Context) error {
	group, err := d.colleagues[0].CreateGroup(ctx)
	if err != nil {
		return err
	}
	_, err = d.colleagues[0].Commit(ctx, group, engine.Change{Add: []*engine.KeyPackage{d.claimedPackage}})
	if err == nil {
		return errors.New("a KeyPackage claimed before the revocation was accepted")
	}
	if !errors.Is(err, engine.ErrKeyPackageRejected) {
		return err
	}
	d.printLine("ok  A KeyPackage claimed before the report is rejected.")
	return nil
}

func (d *demo) checkSiblings(ctx context.Context) error {
	if err := errors.Join(d.phone.ReceiveProbe(ctx, d.probe), d.tablet.ReceiveProbe(ctx, d.probe)); err != nil {
		return err
	}
	digest, err := fixture.VerifyAgreement(ctx, d.phone, d.tablet)
	if err != nil {
		return err
	}
	d.printLine("ok  Phone and tablet decrypt every new message and have the same state (%.8x).", digest)
	return nil
}
