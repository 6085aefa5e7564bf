package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"harborline/internal/identity"
)

func TestFramesPassOneThatIsInParts(t *testing.T) {
	tapped := 0
	a, b := endpoint(t, Config{Tap: func(identity.DeviceID, [][]byte) { tapped++ }}), endpoint(t, Config{})
	c, err := a.Dial(t.Context(), serve(t, b, echo), Sync, b.id())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	large := [][]byte{[]byte("head"), bytes.Repeat([]byte("0123456789"), 20_000), []byte("tail")}
	other, abandoned := [][]byte{[]byte("another frame")}, [][]byte{[]byte("never finished")}
	written := make(chan error, 1)
	go func() {
		written <- c.WriteParts([]Part{
			{large, 3, 0, 2}, {abandoned, 0, 0, 5}, {large, 3, 2, 150_000}, Whole([][]byte{[]byte("ping")}),
			{other, 0, 0, 7}, {other, 0, 7, 13}, {large, 3, 150_000, 200_008},
		})
	}()
	for _, want := range [][]byte{[]byte("ping"), other[0], slices.Concat(large...)} {
		if got, err := c.ReadFrame(); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("read %.20q for %.20q: %v", got, want, err)
		}
	}
	if err := <-written; err != nil || tapped != 4 {
		t.Errorf("%d frames were tapped: %v", tapped, err)
	}
}

func words(list ...uint32) (b []byte) {
	for _, word := range list {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	return b
}

func TestBadPartsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		input []byte
		parts bool
		want  error
	}{
		"of no frame":       {words(partBit|4, 0), true, errPart},
		"past its frame":    {words(partBit|firstBit|4, 6, 0, partBit|4, 0), true, errPart},
		"empty":             {words(partBit|firstBit, 6), true, errPart},
		"of too much":       {words(partBit|firstBit|4, MaxFrame+1, 0), true, ErrFrameSize},
		"cut short":         {words(partBit|firstBit|8, 12, 0), true, io.ErrUnexpectedEOF},
		"outside of a Sync": {words(partBit|firstBit|4, 8, 0), false, ErrFrameSize},
	} {
		if _, err := new(frameReader).read(bytes.NewReader(c.input), 0, c.parts); !errors.Is(err, c.want) {
			t.Errorf("a part %s: %v", name, err)
		}
	}
}

func FuzzReadParts(f *testing.F) {
	f.Add(words(partBit|firstBit|4, 8, 1, partBit|4, 2))
	f.Fuzz(func(t *testing.T, input []byte) {
		if frame, err := new(frameReader).read(bytes.NewReader(input), 0, true); err == nil && len(frame) > len(input) {
			t.Fatalf("read %x from %x", frame, input)
		}
	})
}
