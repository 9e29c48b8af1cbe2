// Command tutorial is the program of docs/tutorial.md. On a cluster of "korvel dev", it enrols two users, links a
// second device, sends a message and revokes the first device. It imports only public packages.
//
// Usage: tutorial PROFILE
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"time"

	"korvel.example/korvel/device"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: tutorial PROFILE")
	}
	if err := runTutorial(context.Background(), os.Args[1], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runTutorial(ctx context.Context, profilePath string, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	service, err := connectToService(profilePath)
	if err != nil {
		return err
	}
	defer service.client.Close()

	// A user enrols only once, so each run needs new names.
	suffix := strings.ToLower(rand.Text()[:6])
	kofi, ama := "kofi-"+suffix, "ama-"+suffix

	kofiLaptop, err := device.Enrol(ctx, service.buildConfig(kofi, "laptop"))
	if err != nil {
		return fmt.Errorf("enrol %s: %w", kofi, err)
	}
	defer kofiLaptop.Close()

	amaPhone, err := device.Enrol(ctx, service.buildConfig(ama, "phone"))
	if err != nil {
		return fmt.Errorf("enrol %s: %w", ama, err)
	}
	defer amaPhone.Close()
	fmt.Fprintln(output, "Enrolled", kofi, "and", ama)

	kofiPhone, err := linkDevice(ctx, service.buildConfig(kofi, "phone"), kofiLaptop)
	if err != nil {
		return fmt.Errorf("link the phone: %w", err)
	}
	defer kofiPhone.Close()
	fmt.Fprintln(output, "Linked Kofi's phone")

	group, err := startConversation(ctx, amaPhone, kofiLaptop.User())
	if err != nil {
		return fmt.Errorf("start the conversation: %w", err)
	}
	if err := printNextMessage(ctx, kofiLaptop, "Kofi's laptop", output); err != nil {
		return err
	}
	if err := printNextMessage(ctx, kofiPhone, "Kofi's phone", output); err != nil {
		return err
	}

	if err := reportTheft(ctx, kofiPhone, kofiLaptop.ID(), output); err != nil {
		return fmt.Errorf("report the theft: %w", err)
	}

	_, err = kofiLaptop.Send(ctx, group, []byte("I am Kofi"))
	if !errors.Is(err, device.ErrRevoked) {
		return errors.Join(errors.New("the laptop's Send did not return ErrRevoked"), err)
	}
	fmt.Fprintln(output, "Kofi's laptop is locked out")

	_, err = amaPhone.Send(ctx, group, []byte("Sorry about your laptop"))
	if err != nil {
		return fmt.Errorf("send after the revocation: %w", err)
	}
	return printNextMessage(ctx, kofiPhone, "Kofi's phone", output)
}

func linkDevice(ctx context.Context, config device.Config, approver *device.Device) (*device.Device, error) {
	link, err := device.BeginLink(ctx, config)
	if err != nil {
		return nil, err
	}
	defer link.Close()
	_, err = approver.ApproveLink(ctx, link.Code())
	if err != nil {
		return nil, err
	}
	return link.Wait(ctx)
}

func startConversation(ctx context.Context, sender *device.Device, recipient string) (device.GroupID, error) {
	group, err := sender.CreateGroup(ctx)
	if err != nil {
		return group, err
	}
	_, err = sender.AddMembers(ctx, group, recipient)
	if err != nil {
		return group, err
	}
	_, err = sender.Send(ctx, group, []byte("Hello, Kofi"))
	return group, err
}

// printNextMessage acknowledges the events of receiver up to and including its next message.
func printNextMessage(ctx context.Context, receiver *device.Device, label string, output io.Writer) error {
	for {
		event, err := receiver.Receive(ctx)
		if err != nil {
			return fmt.Errorf("receive on %s: %w", label, err)
		}
		if event.Kind == device.EventMessage {
			fmt.Fprintf(output, "%s received %q\n", label, event.Plaintext)
			return receiver.Acknowledge(event)
		}
		if err := receiver.Acknowledge(event); err != nil {
			return err
		}
	}
}

func reportTheft(ctx context.Context, reporter *device.Device, stolenID device.ID, output io.Writer) error {
	_, err := reporter.Revoke(ctx, stolenID)
	if err != nil {
		return err
	}
	_, err = reporter.WatchRevocation(ctx, stolenID, func(status *korvelv1.RevocationStatus) {
		fmt.Fprintf(output, "Revocation: enforced=%t refreshed=%d pending=%d done=%t\n",
			status.Enforced, status.RefreshedCount, status.PendingCount, status.Done)
	})
	if err != nil {
		return err
	}
	return reporter.SyncAccount(ctx)
}
