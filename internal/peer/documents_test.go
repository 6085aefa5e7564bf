package peer_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"harborline/client"
	"harborline/tools/testnet"
)

func noise(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

// alone returns a device with a space called desk, and no other peer.
func alone(t *testing.T) *testnet.Peer {
	t.Helper()
	ana := testnet.Device(t, "Ana")
	newSpace(t, ana, "desk")
	return ana
}

func TestHistoryRenameDeleteAndRestore(t *testing.T) {
	testnet.Virtual(t, testHistoryRenameDeleteAndRestore)
}

func testHistoryRenameDeleteAndRestore(t *testing.T) {
	ctx, ana := t.Context(), alone(t)
	first := ana.Write("desk:a: b.md", "one", client.Local)
	ana.Write("desk:a: b.md", "two", client.Local)
	ana.Write("desk:taken", "", client.Local)
	_, err := ana.Move(ctx, testnet.Doc("desk:a: b.md"), testnet.Doc("desk:taken"), local)
	wantCode(t, err, client.CodeExists)
	doc := testnet.Doc("desk:drafts/c.md")
	if moved := must(ana.Move(ctx, testnet.Doc("desk:a: b.md"), doc, local))(t); moved.Resource != first.Resource {
		t.Error("renaming made another document")
	}
	must(ana.Remove(ctx, doc, local))(t)
	_, err = ana.Stat(ctx, doc)
	wantCode(t, err, client.CodeNotFound)
	if docs := must(ana.List(ctx, "desk", client.ListOptions{Prefix: "drafts/", Deleted: true}))(t); len(docs) != 1 || !docs[0].Deleted {
		t.Errorf("the listing is %+v", docs)
	}
	log := must(ana.Log(ctx, doc))(t)
	if len(log) != 4 || !log[0].Deleted || !log[0].Current || log[3].Version != first.Version || log[3].AuthorName != "Ana" {
		t.Fatalf("the history is %+v", log)
	}
	if text := must(ana.ReadAll(ctx, doc, log[2].Version[:8]))(t); string(text) != "two" {
		t.Errorf("the second version reads %q", text)
	}
	must(ana.Restore(ctx, doc, first.Version, local))(t)
	ana.AwaitText("desk:drafts/c.md", "one")

	agreed := client.WriteOptions{Wait: client.Local, Consent: client.Consent{Confirmed: true}}
	if moved := must(ana.Move(ctx, doc, testnet.Doc("desk/@public:c.md"), agreed))(t); moved.Resource == first.Resource {
		t.Error("a document kept its ID in another scope")
	}
	ana.AwaitText("desk/@public:c.md", "one")
	if report := must(ana.Verify(ctx))(t); report.Checked == 0 || report.Damaged != 0 {
		t.Errorf("the report is %+v", report)
	}
}

func TestAStaleBaseIsAConflict(t *testing.T) {
	t.Parallel()
	ctx, ana, doc := t.Context(), alone(t), testnet.Doc("desk:a")
	put := func(text string, opts client.WriteOptions) (client.Written, error) {
		opts.Wait = client.Local
		return ana.Put(ctx, doc, strings.NewReader(text), opts)
	}
	base := must(put("base", client.WriteOptions{Create: true}))(t)
	_, err := put("again", client.WriteOptions{Create: true})
	wantCode(t, err, client.CodeConflict)

	var racing sync.WaitGroup
	codes := make([]client.Code, 8)
	for i := range codes {
		racing.Go(func() {
			_, err := put(fmt.Sprint(i), client.WriteOptions{Base: base.Version})
			codes[i] = client.CodeOf(err)
		})
	}
	racing.Wait()
	if slices.Sort(codes); codes[0] != "" || codes[1] != client.CodeConflict || codes[7] != client.CodeConflict {
		t.Fatalf("writes on one base ended as %q", codes)
	}
	_, err = put("late", client.WriteOptions{Base: base.Version})
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Current == nil || e.Current.Version != must(ana.Stat(ctx, doc))(t).Version {
		t.Fatalf("the conflict is %+v", err)
	}

	must(put("fork", client.WriteOptions{Base: base.Version, Fork: true}))(t)
	forked := must(ana.Stat(ctx, doc))(t)
	if len(forked.Concurrent) != 1 {
		t.Fatalf("after a fork the document is %+v", forked)
	}
	merged := must(put("merged", client.WriteOptions{Base: forked.Version, Merge: forked.Concurrent}))(t)
	if got := must(ana.Stat(ctx, doc))(t); len(got.Concurrent) != 0 || got.Version != merged.Version {
		t.Fatalf("after the merge the document is %+v", got)
	}

	must(ana.Remove(ctx, doc, local))(t)
	_, err = put("of a deleted document", client.WriteOptions{Base: merged.Version})
	wantCode(t, err, client.CodeConflict)
	_, err = put("of another document", client.WriteOptions{Base: ana.Write("desk:b", "b", client.Local).Version})
	wantCode(t, err, client.CodeInvalid)
}

func TestCommittedChunksArriveWithTheirEvents(t *testing.T) {
	testnet.Virtual(t, testCommittedChunksArriveWithTheirEvents)
}

func testCommittedChunksArriveWithTheirEvents(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben, doc := testnet.Device(t, "Ana"), testnet.Device(t, "Ben"), testnet.Doc("desk/live:notes")
	newSpace(t, ana, "desk", host)
	must(ana.CreateGroup(ctx, "desk/live"))(t)
	ana.Share(ben, "desk", client.Admin)
	events := ben.Events(client.WatchOptions{Scope: "desk/live", Kinds: []client.EventKind{client.EventVersion}, Chunks: true})
	ana.Write("desk:unwatched", "x", client.Saved)

	for _, step := range []struct {
		pieces []client.Piece
		index  int
		added  string
	}{
		{[]client.Piece{client.KeepAll(), client.NewChunk([]byte("a\n"))}, 0, "a\n"},
		{[]client.Piece{client.KeepAll(), client.NewChunk([]byte("c"))}, 1, "c"},
		{[]client.Piece{client.Keep(0, 1), client.NewChunk([]byte("b")), client.Keep(1, -1)}, 1, "b"},
	} {
		written := must(ana.Commit(ctx, doc, step.pieces, client.WriteOptions{}))(t)
		e := must(events.Next())(t)
		if e.Version != written.Version || e.Path != "notes" || e.Own || len(written.Blobs) != 1 ||
			len(e.Chunks) != 1 || e.Chunks[0].Index != step.index || string(e.Chunks[0].Data) != step.added {
			t.Fatalf("the write %+v gave the event %+v", written, e)
		}
		if listed := must(ben.Chunks(ctx, doc, ""))(t); listed[step.index].Blob != written.Blobs[0] {
			t.Fatalf("the chunks are %+v", listed)
		}
	}
	ben.AwaitText("desk/live:notes", "a\nbc")
}

func TestAnImportArrivesByteForByte(t *testing.T) {
	testnet.Virtual(t, testAnImportArrivesByteForByte)
}

func testAnImportArrivesByteForByte(t *testing.T) {
	ctx, host := t.Context(), testnet.Community(t, 1)[0]
	ana, ben := testnet.Device(t, "Ana"), testnet.Device(t, "Ben")
	newSpace(t, ana, "desk", host)
	ana.Share(ben, "desk", client.Read)
	want := map[string][]byte{"empty": {}, "large": noise(3 << 20)}
	for i := range 100 {
		want[fmt.Sprintf("dir/%d", i)] = noise(i * 100)
	}
	files := func(yield func(client.File, error) bool) {
		for _, path := range slices.Sorted(maps.Keys(want)) {
			if !yield(client.File{Path: path, Size: int64(len(want[path])), Content: bytes.NewReader(want[path])}, nil) {
				return
			}
		}
	}
	first := must(ana.Import(ctx, "desk", files, client.WriteOptions{}))(t)
	if len(first.Documents) != len(want) {
		t.Fatalf("%d documents were imported", len(first.Documents))
	}
	for path, data := range want {
		ben.AwaitText("desk:"+path, string(data))
	}
	for i, again := range must(ana.Import(ctx, "desk", files, local))(t).Documents {
		if again.Version != first.Documents[i].Version {
			t.Errorf("importing %s again made a version", again.Path)
		}
	}
	_, err := ben.Import(ctx, "desk", files, local)
	wantCode(t, err, client.CodeForbidden)
}

func TestAFailedUploadIsNotStored(t *testing.T) {
	testnet.Virtual(t, testAFailedUploadIsNotStored)
}

func testAFailedUploadIsNotStored(t *testing.T) {
	ctx, ana := t.Context(), alone(t)
	ana.Write("desk:a", "whole", client.Local)
	broken := errors.New("the drive was unplugged")
	content := func() io.Reader { return io.MultiReader(bytes.NewReader(noise(2<<20)), iotest.ErrReader(broken)) }
	if _, err := ana.Put(ctx, testnet.Doc("desk:a"), content(), local); !errors.Is(err, broken) {
		t.Errorf("Put: %v", err)
	}
	files := func(yield func(client.File, error) bool) {
		yield(client.File{Path: "a", Size: 3 << 20, Content: content()}, nil)
	}
	if _, err := ana.Import(ctx, "desk", files, local); !errors.Is(err, broken) {
		t.Errorf("Import: %v", err)
	}
	ana.Stop()
	if log := must(ana.Start().Log(ctx, testnet.Doc("desk:a")))(t); len(log) != 1 {
		t.Errorf("the history is %+v", log)
	}
}
