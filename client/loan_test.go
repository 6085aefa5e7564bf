package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// slowFile takes its time over each read.
type slowFile struct {
	io.ReadSeeker
	reads atomic.Int32
}

func (f *slowFile) Read(p []byte) (int, error) {
	time.Sleep(20 * time.Millisecond)
	f.reads.Add(1)
	return f.ReadSeeker.Read(p)
}

func TestARefusedPutLeavesItsContentAlone(t *testing.T) {
	t.Parallel()
	c, _ := stubbed(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusConflict)
	})
	file := &slowFile{ReadSeeker: strings.NewReader(strings.Repeat("x", 8<<20))}
	if _, err := c.Put(t.Context(), Doc{Scope: "desk", Path: "scan"}, file, WriteOptions{}); err == nil {
		t.Fatal("it was not refused")
	}
	before := file.reads.Load()
	if time.Sleep(100 * time.Millisecond); file.reads.Load() != before {
		t.Error("the file was read after Put had returned")
	}
}
