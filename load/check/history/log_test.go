//go:build unix

package history

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

const childDir = "HISTORY_TEST_DIR"

func payload(i uint64) []byte { return bytes.Repeat([]byte{byte(i)}, int(i%300)) }

func TestEventsSurviveAKill(t *testing.T) {
	const promised = 20_000
	if dir := os.Getenv(childDir); dir != "" {
		l, err := Create(dir)
		if err != nil {
			t.Fatal(err)
		}
		for i := range uint64(20 * promised) {
			if l.Append(7, Event{Kind: 1, A: i}, payload(i)); i == promised {
				fmt.Println("recorded")
			}
		}
		return
	}
	dir := t.TempDir()
	child := exec.Command(os.Args[0], "-test.run=TestEventsSurviveAKill")
	child.Env = append(os.Environ(), childDir+"="+dir)
	out, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	bufio.NewScanner(out).Scan()
	_ = child.Process.Kill()
	_ = child.Wait()

	var next uint64
	err = NewReader(dir).Read(func(life Life, e Event, data []byte) error {
		if life.Number != 7 || e.A != next || !bytes.Equal(data, payload(next)) {
			return fmt.Errorf("event %d reads as %+v", next, e)
		}
		next++
		return nil
	})
	if err != nil || next <= promised {
		t.Fatalf("read %d events of at least %d: %v", next, promised, err)
	}
}

func TestReaderFollowsAndLogsShareWhatIsSeen(t *testing.T) {
	dir := t.TempDir()
	var logs [2]*Log
	for i := range logs {
		var err error
		if logs[i], err = Create(dir); err != nil {
			t.Fatal(err)
		}
		defer logs[i].Close()
	}
	logs[0].MarkSeen(42)
	if !logs[1].Seen(42) || logs[1].Seen(42+seenSlots) {
		t.Error("the second log does not see exactly what the first marked")
	}
	r := NewReader(dir)
	for _, l := range logs {
		l.Append(1, Event{}, make([]byte, 3*growBy))
		count := 0
		if err := r.Read(func(Life, Event, []byte) error { count++; return nil }); err != nil || count != 1 {
			t.Fatalf("read %d new events, want 1: %v", count, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(append([]byte{56, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 40}, make([]byte, 39)...))
	f.Fuzz(func(t *testing.T, file []byte) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a.log"), file, 0o600); err != nil {
			t.Fatal(err)
		}
		read := 0
		_ = NewReader(dir).Read(func(_ Life, _ Event, data []byte) error { read += entryHeader + len(data); return nil })
		if read > len(file) {
			t.Fatalf("read %d bytes from a file of %d", read, len(file))
		}
	})
}

func BenchmarkAppend(b *testing.B) {
	l, err := Create(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	defer l.Close()
	for b.Loop() {
		l.Append(1, Event{Kind: 1, A: 2, B: 3}, nil)
	}
}
