package access

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"maps"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harborline/internal/app/local/apitypes"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/schema"
)

// voidPrefix marks a void record in an export, so that a peer which has only the export gives the same answers.
const voidPrefix = "void:"

// ExportRecords writes a space's authority records, one on each line in base64. That of a void record begins with [voidPrefix].
func (s *Service) ExportRecords(ctx context.Context, space string, w io.Writer) error {
	id, err := s.Names.Space(space)
	if err != nil {
		return err
	}
	var void []authority.RecordID
	records, err := answer(ctx, s, catalog.RootOf(id), func(g *authority.Graph) []*authority.Record {
		void = g.Void()
		records := make([]*authority.Record, g.Len())
		for i := range records {
			records[i] = g.At(i)
		}
		return records
	})
	if err != nil {
		return err
	}
	lines := bufio.NewWriter(w)
	for _, record := range records {
		if slices.Contains(void, record.ID()) {
			_, _ = lines.WriteString(voidPrefix)
		}
		_, _ = lines.Write(append(base64.StdEncoding.AppendEncode(lines.AvailableBuffer(), record.Bytes()), '\n')) // Flush reports it
	}
	return lines.Flush()
}

// ImportRecords adds exported records, of any spaces and in any order. A line
// that is not a signed record refuses the whole file.
func (s *Service) ImportRecords(ctx context.Context, r io.Reader) (schema.RecordsImported, error) {
	var void []authority.RecordID
	records, err := readRecords(r, func(id authority.RecordID) { void = append(void, id) })
	if err != nil {
		return schema.RecordsImported{}, err
	}
	bySpace := map[authority.SpaceID][]*authority.Record{}
	for _, record := range records {
		bySpace[record.Space()] = append(bySpace[record.Space()], record)
	}
	spaces := codec.SortIDs(slices.Collect(maps.Keys(bySpace)))
	out := schema.RecordsImported{Spaces: apitypes.IDs(spaces)}
	var refusal error
	for _, space := range spaces {
		s := s.Holder(space) // a source's space belongs to an alias
		known := s.Catalog.CountHeld(space, bySpace[space])
		refusal = errors.Join(refusal, s.Node.ImportRecords(bySpace[space], void...))
		out.Known += known
		out.Added += s.Catalog.CountHeld(space, bySpace[space]) - known
		s.Catalog.Forget(space)
	}
	for _, space := range spaces {
		if err := s.Holder(space).Node.Sync(ctx); err != nil && out.Added > 0 {
			return out, apitypes.DoneHere(err)
		} else if err != nil {
			return out, err
		}
	}
	if left := len(records) - out.Known - out.Added; left > 0 {
		if refusal == nil {
			refusal = authority.ErrMissingPast
		}
		return out, schema.Errorf(schema.CodeInvalid, "%d of %d records were refused, and %d added: %v", left, len(records), out.Added, refusal).
			WithHint("a record needs its whole past, and its signer's authority; import a complete export")
	}
	return out, nil
}

// readRecords reads the lines of an export and drops repeats. Only once it is known to be within the limit are they verified, in parallel.
func readRecords(r io.Reader, noteVoid func(authority.RecordID)) ([]*authority.Record, error) {
	limited := &io.LimitedReader{R: r, N: schema.MaxRecordsBytes + 1}
	lines := bufio.NewScanner(limited)
	lines.Buffer(make([]byte, 64<<10), base64.StdEncoding.EncodedLen(authority.MaxRecordSize)+len(voidPrefix+"\r\n"))
	var raws [][]byte
	var numbers []int
	var raw []byte
	seen, number := map[[sha256.Size]byte]bool{}, 0
	for lines.Scan() && limited.N > 0 {
		number++
		var err error
		line, void := bytes.CutPrefix(bytes.TrimSpace(lines.Bytes()), []byte(voidPrefix))
		if raw, err = base64.StdEncoding.Strict().AppendDecode(raw[:0], line); err == nil && len(raw) > 0 {
			var id authority.RecordID
			if id, err = authority.IDOf(raw); void {
				noteVoid(id)
			}
		}
		if err != nil {
			return nil, badRecordLine(number, err)
		} else if sum := sha256.Sum256(raw); len(raw) > 0 && !seen[sum] {
			seen[sum], raws, numbers = true, append(raws, bytes.Clone(raw)), append(numbers, number)
		}
	}
	if err := cmp.Or(schema.CheckRecordsSize(schema.MaxRecordsBytes+1-limited.N), badRecordLine(number+1, lines.Err())); err != nil {
		return nil, err
	}
	records := make([]*authority.Record, len(raws))
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < len(raws) && failed.Err() == nil; i++ {
		group.Go(func() (err error) {
			records[i], err = authority.Parse(raws[i])
			raws[i] = nil // The record has its own copy.
			return badRecordLine(numbers[i], err)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	known := make(map[authority.RecordID]bool, len(records)) // One record can have two signatures.
	return slices.DeleteFunc(records, func(r *authority.Record) bool {
		repeat := known[r.ID()]
		known[r.ID()] = true
		return repeat
	}), nil
}

func badRecordLine(number int, err error) error {
	if err == nil {
		return nil
	}
	return schema.Errorf(schema.CodeInvalid, "line %d is not a valid record: %v", number, err).
		WithHint("nothing was imported; the file should be what `harborline records export` wrote")
}
