package mesh

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"harborline/internal/base/codec"
	"harborline/internal/identity"
	"harborline/tools/frames"
)

// TestFrames has a frame for each field of a request, a reply and a push.
func TestFrames(t *testing.T) {
	types := map[string]reflect.Type{"request": reflect.TypeFor[request](), "reply": reflect.TypeFor[reply](), "push": reflect.TypeFor[push]()}
	written, skippable := map[string][]byte{}, map[string]bool{}
	for name, message := range types {
		for field := range message.Fields() {
			v, kind := reflect.New(message), name+"."+field.Name
			frames.Fill(v.Elem().FieldByIndex(field.Index), field.Name, &push{})
			key, _ := strconv.Atoi(strings.Split(field.Tag.Get("cbor"), ",")[0])
			written[kind], skippable[kind] = codec.Marshal(v.Interface()), key >= codec.FirstSkippable
		}
	}
	var source []byte
	files, _ := filepath.Glob("*.go")
	for _, file := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		text, _ := os.ReadFile(file)
		source = append(source, text...)
	}
	frames.Check(t, frames.Protocol{
		Written: written,
		Reread: func(kind string, frame []byte) ([]byte, error) {
			v := reflect.New(types[strings.Split(kind, ".")[0]]).Interface()
			err := codec.UnmarshalGrowing(frame, v)
			return codec.Marshal(v), err
		},
		Harmless: func(kind string, old, _ []byte) bool {
			set := regexp.MustCompile(`\b` + strings.Split(kind, ".")[1] + `(:| =)`) // A field that nothing sets is only read.
			return old == nil && (skippable[kind] || !set.Match(source))
		},
	})
}

func TestALaterReleasesRequests(t *testing.T) {
	w := newWorld(t, 1, steady)
	host := w.hosts[0]
	c, err := host.dialAnonymous(t.Context(), host.seed())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	ask := func(fields map[int]any) (*reply, error) {
		if err := send(c, fields); err != nil {
			return nil, err
		}
		return receive[reply](c)
	}
	if r, err := ask(map[int]any{200: "news"}); err != nil || !errors.Is(r.err(), errUnsupported) {
		t.Errorf("a request that may be skipped got %+v, %v", r, err)
	}
	if r, err := ask(map[int]any{1: complete, 200: "news"}); err != nil || r.Digest == 0 {
		t.Errorf("a ping with a field that may be skipped got %+v, %v", r, err)
	}
	if r, err := ask(map[int]any{1: complete, 100: "news"}); err == nil {
		t.Errorf("a ping with a field that may not be skipped got %+v", r)
	}
}

func TestALaterReleasesAdvertIsPassedOnAsItCame(t *testing.T) {
	device := identity.NewDevice(identity.NewRecovery())
	for news, fits := range map[string]bool{"news": true, strings.Repeat("n", maxLaterAdvert): false} {
		signed := cbor.RawMessage(codec.Marshal([]any{device.ID(), 1, 2, "peer.example.org:7420", 0, false, "", "", about{}, news, 7}))
		raw := codec.Marshal([]any{signed, device.Sign(advertDomain, signed), 0, false})
		var l listing
		if err := codec.Unmarshal(raw, &l); err != nil || !l.signed() || l.wellFormed() != fits {
			t.Errorf("with %d more bytes: %v, signed %t, well formed %t", len(news), err, l.signed(), l.wellFormed())
		}
	}
}
