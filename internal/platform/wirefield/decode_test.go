package wirefield_test

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"korvel.example/korvel/internal/platform/wirefield"
	korvelv1 "korvel.example/korvel/proto/korvel/v1"
)

func TestDecodeExceptAgreesWithUnmarshalOnEveryPrefix(t *testing.T) {
	fieldProposals := wirefield.FindNumber(&korvelv1.Record{}, "proposals")
	encoded := wirefield.EncodeMessage(&korvelv1.Record{
		Sequence: 7, User: "kofi", Body: []byte("body"), Proposals: [][]byte{[]byte("first"), make([]byte, 200)}, UnixMs: 9,
	})
	for size := range len(encoded) + 1 {
		var expected, actual korvelv1.Record
		expectedErr := expected.UnmarshalVT(encoded[:size])
		err := wirefield.DecodeExcept(&actual, encoded[:size], func(_ protowire.Number, value []byte) error {
			actual.Proposals = append(actual.Proposals, value)
			return nil
		}, fieldProposals)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&actual, &expected) {
			t.Errorf("%d bytes: %v and error %v, expected %v and %v", size, &actual, err, &expected, expectedErr)
		}
	}
}
