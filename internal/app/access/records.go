package access

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"harborline/internal/app/catalog"
	"harborline/internal/app/describe"
	"harborline/internal/authority"
	"harborline/internal/base/codec"
	"harborline/schema"
)

// ExportRecords writes a space's authority records, one on each line in base64.
func (s *Service) ExportRecords(ctx context.Context, space string, w io.Writer) error {
	id, err := s.Names.Space(space)
	if err != nil {
		return err
	}
	records, err := answer(ctx, s, catalog.RootOf(id), func(g *authority.Graph) []*authority.Record {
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
		_, _ = lines.Write(append(base64.StdEncoding.AppendEncode(lines.AvailableBuffer(), record.Bytes()), '\n')) // Flush reports it
	}
	return lines.Flush()
}

// ImportRecords adds exported records, of any spaces and in any order. A line
// that is not a signed record refuses the whole file.
func (s *Service) ImportRecords(ctx context.Context, r io.Reader) (schema.RecordsImported, error) {
	records, err := readRecords(r)
	if err != nil {
		return schema.RecordsImported{}, err
	}
	bySpace := map[authority.SpaceID][]*authority.Record{}
	var spaces []authority.SpaceID
	for _, record := range records {
		bySpace[record.Space()] = append(bySpace[record.Space()], record)
		spaces = append(spaces, record.Space())
	}
	spaces = codec.SortIDs(spaces)
	out := schema.RecordsImported{Spaces: describe.IDs(spaces)}
	var refusal error
	for _, space := range spaces {
		s := s.Holder(space) // a source's space belongs to an alias
		known := s.Catalog.CountHeld(space, bySpace[space])
		refusal = errors.Join(refusal, s.Node.ImportRecords(bySpace[space]))
		out.Known += known
		out.Added += s.Catalog.CountHeld(space, bySpace[space]) - known
		s.Catalog.Forget(space)
	}
	for _, space := range spaces {
		if err := s.Holder(space).Node.Sync(ctx); err != nil {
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

// readRecords parses and verifies the lines of an export in parallel, and drops repeats.
func readRecords(r io.Reader) ([]*authority.Record, error) {
	limited := &io.LimitedReader{R: r, N: maxImportedRecordBytes + 1}
	lines := bufio.NewScanner(limited)
	lines.Buffer(nil, base64.StdEncoding.EncodedLen(authority.MaxRecordSize)+len("\r\n"))
	group, failed := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	var parsed []**authority.Record
	number := 0
	for failed.Err() == nil && lines.Scan() {
		number++
		line, number, slot := bytes.Clone(bytes.TrimSpace(lines.Bytes())), number, new(*authority.Record)
		if len(line) == 0 {
			continue
		}
		parsed = append(parsed, slot)
		group.Go(func() error {
			raw, err := base64.StdEncoding.Strict().AppendDecode(nil, line)
			if err == nil {
				*slot, err = authority.Parse(raw)
			}
			return badRecordLine(number, err)
		})
	}
	err := group.Wait()
	switch {
	case limited.N <= 0:
		return nil, schema.Errorf(schema.CodeTooLarge, "the file is larger than %d bytes", maxImportedRecordBytes)
	case err != nil:
		return nil, err
	case lines.Err() != nil:
		return nil, badRecordLine(number+1, lines.Err())
	}
	seen := make(map[authority.RecordID]bool, len(parsed))
	var records []*authority.Record
	for _, slot := range parsed {
		if id := (*slot).ID(); !seen[id] {
			seen[id] = true
			records = append(records, *slot)
		}
	}
	return records, nil
}

func badRecordLine(number int, err error) error {
	if err == nil {
		return nil
	}
	return schema.Errorf(schema.CodeInvalid, "line %d is not a valid record: %v", number, err).
		WithHint("nothing was imported; the file should be what `harborline records export` wrote")
}
