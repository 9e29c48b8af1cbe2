package curve25519

import (
	"bytes"
	"slices"
	"syscall/js"

	"korvel.example/korvel/internal/platform/jsvalue"
)

// webCrypto passes X25519 to the browser, through the npm package, since WebAssembly has no 128-bit product and one thread.
// If the browser refuses a batch, because it lacks the curve or a point has low order, the portable code computes it.
// Each method blocks its goroutine, which therefore must not be that of a js.Func.
type webCrypto struct {
	portable
	// multiplyPoints is defined in web/src/x25519.js.
	multiplyPoints js.Value
}

func init() {
	if multiplyPoints := js.Global().Get("korvelMultiplyPoints"); multiplyPoints.Truthy() {
		selected = webCrypto{multiplyPoints: multiplyPoints}
	}
}

func (w webCrypto) computeBatch(out [][]byte, inputs ...[][]byte) error {
	var arguments []any
	for _, input := range inputs {
		arguments = append(arguments, jsvalue.CopyToJS(slices.Concat(input...)))
	}
	array, err := jsvalue.AwaitPromise(w.multiplyPoints.Invoke(arguments...))
	if err != nil {
		return err
	}
	results := jsvalue.CopyToGo(array)
	for i := range out {
		copy(out[i], results[i*Size:(i+1)*Size])
	}
	return nil
}

func (w webCrypto) derivePublicKeys(out, scalars [][]byte) {
	if w.computeBatch(out, scalars) != nil {
		w.portable.derivePublicKeys(out, scalars)
	}
}

func (w webCrypto) matchPublicKeys(scalars, points [][]byte) bool {
	derived := allocateResults(len(scalars))
	w.derivePublicKeys(derived, scalars)
	return slices.EqualFunc(derived, points, bytes.Equal)
}

func (w webCrypto) computeSharedSecrets(out, scalars, points [][]byte) {
	if w.computeBatch(out, scalars, points) != nil {
		w.portable.computeSharedSecrets(out, scalars, points)
	}
}
