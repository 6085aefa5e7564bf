package eventframing

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"harborline/client"
)

type withData struct {
	client.Event
	Data []byte
}

// BenchmarkFraming encodes and decodes one event with an 11 KB chunk.
func BenchmarkFraming(b *testing.B) {
	id, chunk := strings.Repeat("ab", 32), make([]byte, 11<<10)
	rand.Read(chunk)
	event := client.Event{
		Kind: client.EventVersion, Space: id, Scope: id, Resource: id, Version: id, Device: id,
		Path: "drafts/story.md", Size: 40000, Chunks: []client.Chunk{{Index: 3, Size: len(chunk)}},
	}
	var wire bytes.Buffer
	received := make([]byte, len(chunk))
	for _, framing := range []struct {
		name      string
		roundTrip func(*withData) error
	}{
		{"base64-in-json", func(out *withData) error {
			if err := json.NewEncoder(&wire).Encode(withData{event, chunk}); err != nil {
				return err
			}
			return json.Unmarshal(wire.Bytes(), out)
		}},
		{"json-line-then-bytes", func(out *withData) error {
			if err := json.NewEncoder(&wire).Encode(event); err != nil {
				return err
			}
			wire.Write(chunk)
			line, rest, _ := bytes.Cut(wire.Bytes(), []byte("\n"))
			received = append(received[:0], rest...)
			out.Data = received
			return json.Unmarshal(line, &out.Event)
		}},
		{"cbor", func(out *withData) error {
			if err := cbor.MarshalToBuffer(withData{event, chunk}, &wire); err != nil {
				return err
			}
			return cbor.Unmarshal(wire.Bytes(), out)
		}},
	} {
		b.Run(framing.name, func(b *testing.B) {
			for b.Loop() {
				wire.Reset()
				var out withData
				if err := framing.roundTrip(&out); err != nil || out.Version != id || !bytes.Equal(out.Data, chunk) {
					b.Fatal("the event did not survive:", err)
				}
			}
		})
	}
}
