package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"korvel.example/korvel/internal/engine"
	"korvel.example/korvel/internal/service/node"
	"korvel.example/korvel/internal/sim/localcluster"
)

// restoreSegmentFiles moves the objects of savedDirectory into segmentDirectory. A node that stops between writing a
// segment and listing it writes that segment again, so an object can be in both.
func (s *scenario) restoreSegmentFiles(segmentDirectory, savedDirectory string) {
	names, err := fs.Glob(os.DirFS(savedDirectory), "*/*/*/*")
	s.requireNoError(err)
	for _, name := range names {
		path := filepath.Join(segmentDirectory, name)
		s.requireNoError(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.Rename(filepath.Join(savedDirectory, name), path)))
	}
}

// The archive lacks the segments with the phone's Welcome or backlog, and no colleague is online to commit its Replacement.
func TestRevocationFinishesWhileSegmentsAreLost(t *testing.T) {
	for _, hasJoined := range []bool{false, true} {
		t.Run(fmt.Sprint("hasJoined=", hasJoined), func(t *testing.T) {
			s := newScenario(t, &localcluster.Options{NodeCount: 1, Configure: func(config *node.Config) {
				useTwoShards(config)
				config.Storage.SegmentAge.Duration = time.Second
			}})
			phone := s.linkDevice("phone")
			if !hasJoined {
				phone.Disconnect()
			}
			s.createGroups(2)
			if hasJoined {
				s.waitForAgreement(phone)
				phone.Disconnect()
			}
			archived, segmentCount := s.verifyDelivery(s.colleague), s.Cluster.CountSegments()
			s.waitUntil("the messages are in a segment", func() bool {
				s.requireSuccess(s.colleague.UpdateLeaf(s.ctx, s.groups[0]))
				return s.Cluster.CountSegments() >= segmentCount+2
			})
			s.colleague.Disconnect()
			s.laptop.Disconnect()
			member := s.Cluster.Nodes()[0]
			segmentDirectory, savedDirectory := s.Cluster.GetSegmentDirectory(), member.DataDirectory+"-segments"
			s.requireNoError(member.Stop())
			s.requireNoError(os.Rename(segmentDirectory, savedDirectory))
			s.requireNoError(member.Restart())

			phone.Connect()
			s.requireSuccess(phone.Revoke(s.ctx, s.laptop.ID()))
			status, err := phone.WatchRevocation(s.ctx, s.laptop.ID(), nil)
			if err != nil || int(status.RefreshedCount) != len(s.groups) {
				t.Fatalf("status is %v with error %v, expected %d refreshed groups", status, err, len(s.groups))
			}

			s.restoreSegmentFiles(segmentDirectory, savedDirectory)
			for receivedCount := 0; receivedCount < len(s.groups); {
				event, err := phone.Receive(s.ctx)
				if err != nil || event.Kind == engine.EventGap {
					t.Fatalf("the phone received %+v and error %v, expected the archived messages", event, err)
				}
				if string(event.Plaintext) == archived.Text {
					receivedCount++
				}
			}
		})
	}
}
