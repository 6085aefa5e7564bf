// Package codec holds the encodings that everything signed or hashed shares:
// deterministic CBOR, hexadecimal IDs, and a checksummed text form for values
// that people paste. Each accepts exactly one byte string for a value.
package codec

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// ErrEncoding reports input that is not the canonical encoding of a value.
var ErrEncoding = errors.New("invalid encoding")

var (
	encoder = must(encoderOptions().UserBufferEncMode())
	decoder = must(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
		MaxNestedLevels:   maxNesting,
		MaxArrayElements:  maxElements,
		MaxMapPairs:       maxPairs,
	}.DecMode())
)

func encoderOptions() cbor.EncOptions {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	return options
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("codec: %v", err))
	}
	return v
}

// Marshal returns the core deterministic CBOR encoding (RFC 8949, section
// 4.2.1) of v. Nil and empty containers encode alike. It panics if v's type has
// no encoding, which is a mistake in the program and never in its input.
func Marshal(v any) []byte {
	return must(encoder.Marshal(v))
}

// Unmarshal decodes b into the zero value that v points to. It accepts b only
// if Marshal would produce b again, so no value has two encodings.
func Unmarshal(b []byte, v any) error {
	if err := decoder.Unmarshal(b, v); err != nil {
		return fmt.Errorf("%w: %w", ErrEncoding, err)
	}
	again := bytes.NewBuffer(make([]byte, 0, len(b)))
	if err := encoder.MarshalToBuffer(v, again); err != nil || !bytes.Equal(again.Bytes(), b) {
		return fmt.Errorf("%w: not canonical CBOR", ErrEncoding)
	}
	return nil
}
