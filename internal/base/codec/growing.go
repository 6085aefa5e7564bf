package codec

import (
	"bytes"
	"maps"
	"reflect"

	"github.com/fxamacker/cbor/v2"
)

// FirstSkippable is the first of the keys that a reader may ignore, in a value that [UnmarshalGrowing] reads.
const FirstSkippable = 128

var lenient = func() cbor.DecMode {
	options := decoder.DecOptions()
	options.ExtraReturnErrors = cbor.ExtraDecErrorNone
	return must(options.DecMode())
}()

// UnmarshalGrowing is Unmarshal for a value that nobody signs or hashes. At any depth it skips
// the unknown fields whose keys are numbers from FirstSkippable on. Any other unknown field is refused.
func UnmarshalGrowing(b []byte, v any) error {
	refusal := Unmarshal(b, v)
	if refusal == nil {
		return nil
	}
	reflect.ValueOf(v).Elem().SetZero()
	if lenient.Unmarshal(b, v) != nil {
		return refusal
	}
	if core := withoutSkippable(b); core == nil || !bytes.Equal(core, withoutSkippable(Marshal(v))) {
		return refusal
	}
	return nil
}

// withoutSkippable returns nil for what is not CBOR.
func withoutSkippable(b []byte) []byte {
	var tree any
	if decoder.Unmarshal(b, &tree) != nil {
		return nil
	}
	prune(tree)
	pruned, _ := encoder.Marshal(tree)
	return pruned
}

func prune(tree any) {
	switch tree := tree.(type) {
	case []any:
		for _, branch := range tree {
			prune(branch)
		}
	case map[any]any:
		maps.DeleteFunc(tree, func(key, branch any) bool {
			prune(branch)
			number, numbered := key.(uint64)
			return numbered && number >= FirstSkippable
		})
	}
}
