// Package frames keeps the messages of each protocol level as fixtures, so that a change which would part two neighbouring releases fails a test.
package frames

import (
	"bytes"
	"encoding/hex"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harborline/internal/net/release"
)

var update = flag.Bool("update-frames", false, "record the frames of the level that this release reads, unless that has been released")

// open begins the file of a level that no release has. A release takes that line out.
const open = "# open\n"

// Protocol is what a test knows about one protocol.
type Protocol struct {
	// Written has a frame of each kind, as this program would write it.
	Written map[string][]byte
	// Reread decodes a frame of some kind and encodes it again.
	Reread func(kind string, frame []byte) ([]byte, error)
	// Harmless reports whether a peer that knows a kind only as old, or with nil not at all, comes to no harm by its present form.
	Harmless func(kind string, old, now []byte) bool
}

// Check holds a protocol to the files in testdata/frames. It must still read them all,
// and write nothing that a peer of the level that it writes would refuse.
func Check(t *testing.T, p Protocol) {
	t.Helper()
	if *update {
		record(t, p.Written)
	}
	for level := release.Level(1); level <= release.Reads; level++ {
		for kind, frame := range load(t, level) {
			if again, err := p.Reread(kind, frame); err != nil || level >= release.Writes && !bytes.Equal(again, frame) && !p.Harmless(kind, frame, again) {
				t.Errorf("%s of level %d is no longer read as it was (%v). %s", kind, level, err, advice(level))
			}
		}
	}
	known := load(t, release.Writes)
	for kind, frame := range p.Written {
		if !bytes.Equal(frame, known[kind]) && !p.Harmless(kind, known[kind], frame) {
			t.Errorf("a peer of level %d does not read %s as it is now written. %s", release.Writes, kind, advice(release.Writes))
		}
	}
}

func file(level release.Level) string {
	return filepath.Join("testdata", "frames", fmt.Sprintf("level-%d.txt", level))
}

func isOpen(level release.Level) bool {
	text, err := os.ReadFile(file(level))
	return os.IsNotExist(err) || bytes.HasPrefix(text, []byte(open))
}

func advice(level release.Level) string {
	if isOpen(level) {
		return "No release has that level, so run this test with -update-frames."
	}
	return "That level is released: see docs/reference/upgrades.md."
}

func record(t *testing.T, frames map[string][]byte) {
	t.Helper()
	if !isOpen(release.Reads) {
		t.Fatalf("level %d is released, so raise release.Reads first", release.Reads)
	}
	text := open
	for _, kind := range slices.Sorted(maps.Keys(frames)) {
		text += fmt.Sprintf("%s %x\n", kind, frames[kind])
	}
	if err := os.WriteFile(file(release.Reads), []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

func load(t *testing.T, level release.Level) map[string][]byte {
	t.Helper()
	text, err := os.ReadFile(file(level))
	frames := map[string][]byte{}
	for line := range strings.Lines(strings.TrimPrefix(string(text), open)) {
		if kind, frame, _ := strings.Cut(strings.TrimSpace(line), " "); err == nil {
			frames[kind], err = hex.DecodeString(frame)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return frames
}

// Fill gives every exported field of a value a content that follows from its name, so that a new field or a new order changes the frame.
// A list gets one element, and a number of one byte is 1. A value whose type is that of one of the given is set to that.
func Fill(v reflect.Value, name string, given ...any) {
	if i := slices.IndexFunc(given, func(x any) bool { return reflect.TypeOf(x) == v.Type() }); i >= 0 {
		v.Set(reflect.ValueOf(given[i]))
		return
	}
	n := uint64(crc32.ChecksumIEEE([]byte(name)))%250 + 2
	switch kind := v.Kind(); {
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		Fill(v.Elem(), name, given...)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				Fill(value, field.Name, given...)
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		if first := v.Index(0); first.Kind() == reflect.Uint8 {
			first.SetUint(n)
		} else {
			Fill(first, name, given...)
		}
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(name)
	case kind == reflect.Uint8:
		v.SetUint(1)
	case v.CanUint():
		v.SetUint(n)
	case v.CanInt():
		v.SetInt(int64(n))
	}
}
