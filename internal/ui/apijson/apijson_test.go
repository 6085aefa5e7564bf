package apijson

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"harborline/schema"
)

func TestNothingEmptyIsNull(t *testing.T) {
	for want, value := range map[string]any{
		`[]`:                                    []schema.Grant(nil),
		"[\"\ufffd\"]":                          []string{"\xff"},
		`[{"space":"","grants":[],"names":{}}]`: []schema.SpaceRetirement{{}},
	} {
		if got, err := Marshal(value); err != nil || string(got) != want {
			t.Errorf("got %s, %v; want %s", got, err, want)
		}
	}
}

func TestAllElseIsAsEncodingJSONWritesIt(t *testing.T) {
	for _, value := range []any{
		schema.Grant{Grant: "<a> & \u2028", Until: time.Unix(1e9, 5)},
		schema.GrantRequest{Waiting: schema.Waiting{Timeout: schema.Duration(time.Second)}},
		schema.Names{"c": "", "a": "", "b": ""},
		struct {
			Data []byte
			Wait time.Duration
		}{[]byte("text"), time.Second},
	} {
		want, _ := json.Marshal(value)
		if got, err := Marshal(value); err != nil || string(got) != string(want) {
			t.Errorf("got %s, %v; want %s", got, err, want)
		}
	}
}

func TestALongListIsWrittenAsItComesAndLeftOpenAfterAnError(t *testing.T) {
	const count = 100_000
	for _, failure := range []error{nil, errors.New("no more")} {
		var out strings.Builder
		err := WriteList(&out, func(yield func(int, error) bool) {
			for i := range count {
				yield(i, nil)
			}
			if out.Len() == 0 {
				t.Error("nothing has been written")
			}
			yield(count, failure)
		})
		var list []int
		if whole := json.Unmarshal([]byte(out.String()), &list) == nil && len(list) == count+1; !errors.Is(err, failure) || whole != (failure == nil) {
			t.Errorf("after %v: %v, and %d entries", failure, err, len(list))
		}
	}
}
