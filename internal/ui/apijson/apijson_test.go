package apijson

import (
	"encoding/json"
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
