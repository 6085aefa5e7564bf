package protocol

import (
	"bytes"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
	"time"

	"harborline/internal/base/flat"
	"harborline/internal/sync/item"
	"harborline/tools/frames"
)

// pinned returns an item that is the same in every run.
func pinned(t *testing.T, name string) *item.Item {
	raw, err := os.ReadFile("testdata/frames/" + name)
	if err != nil {
		t.Fatal(err)
	}
	it, err := item.Parse(raw)
	if err != nil {
		t.Fatal(err)
	}
	return it
}

func wholeFrame(m Message) []byte { return bytes.Join(Encode(1, m), nil) }

// everyFrame has a frame of each type that the decoder knows, with every field filled.
func everyFrame(t *testing.T) map[string][]byte {
	all := map[string][]byte{}
	for number := range 256 {
		d := decoder{Reader: flat.NewReader(nil)}
		m := d.message(tag(number))
		if _, skipped := m.(*Unknown); m == nil || skipped {
			continue
		}
		it := pinned(t, "part.item")
		if _, run := m.(*Envelopes); run {
			it = pinned(t, "envelope.item")
		}
		v := reflect.New(reflect.TypeOf(m)).Elem()
		frames.Fill(v, "", it, time.Unix(1_700_000_000, 0), 3*time.Second)
		all[v.Type().Elem().Name()] = wholeFrame(v.Interface().(Message))
	}
	return all
}

func TestFrames(t *testing.T) {
	gate, err := os.ReadFile("../gate/decide.go")
	if err != nil {
		t.Fatal(err)
	}
	frames.Check(t, frames.Protocol{
		Written: everyFrame(t),
		Reread: func(_ string, frame []byte) ([]byte, error) {
			_, m, err := Decode(frame)
			if err != nil {
				return nil, err
			}
			return wholeFrame(m), nil
		},
		Harmless: func(kind string, old, now []byte) bool {
			if old == nil { // The gate drops a type that it does not name, so that is only read.
				return tag(now[0]) >= firstSkippable || !regexp.MustCompile(`\*protocol\.`+strings.TrimPrefix(kind, "Raw")+`\b`).Match(gate)
			}
			_, m, _ := Decode(old)
			if _, packed := m.(*Envelopes); packed { // DEFLATE has many encodings.
				_, again, _ := Decode(now)
				return reflect.DeepEqual(m, again)
			}
			return extensible(m) && bytes.HasPrefix(now, old)
		},
	})
}
