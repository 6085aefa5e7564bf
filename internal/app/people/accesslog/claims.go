package accesslog

import (
	"time"

	"harborline/internal/app/lookup/note"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
)

// claims are what the devices' notes say about the times of a space's records.
type claims struct {
	records  map[authority.RecordID]*authority.Record
	byAuthor map[claim]span
	byAnyone map[note.ShortID]span
	now      int64
}

type claim struct {
	record note.ShortID
	author identity.DeviceID
}

// span is the first and the last time that is noted for a record: when it was made, and when it was confirmed.
type span struct{ first, last int64 }

func (s span) with(at int64) span {
	if s.first == 0 {
		return span{at, at}
	}
	return span{min(s.first, at), max(s.last, at)}
}

// claims reads every version of every page, since the latest may have been written from an old backup.
func (s *Service) claims(space authority.SpaceID, records []*authority.Record) (claims, error) {
	c := claims{make(map[authority.RecordID]*authority.Record, len(records)), map[claim]span{}, map[note.ShortID]span{}, time.Now().Unix()}
	for _, r := range records {
		c.records[r.ID()], c.byAnyone[shorten(r.ID())] = r, span{}
	}
	for _, scope := range s.Catalog.ReadableScopes(space) {
		if err := s.Vault.EachNote(vault.Scope{Space: space, ID: scope}, vault.TimesTopic, c.add); err != nil {
			return c, err
		}
	}
	return c, nil
}

func (c claims) add(n vault.Note) {
	page, err := note.Unmarshal[note.Times](n.Value)
	if err != nil {
		return
	}
	for _, t := range page.Records {
		if anyone, known := c.byAnyone[t.Record]; known && t.Unix > 0 && t.Unix <= c.now+int64(clockSlack.Seconds()) {
			by := claim{t.Record, n.Author}
			c.byAuthor[by], c.byAnyone[t.Record] = c.byAuthor[by].with(t.Unix), anyone.with(t.Unix)
		}
	}
}

// of returns what is said of a record, or the zero span. Only its signer's word counts, if that is a device that could write a note.
func (c claims) of(r *authority.Record) span {
	said, known := c.byAuthor[claim{shorten(r.ID()), r.Signer()}]
	if !known && r.DeviceRecord() == (authority.RecordID{}) {
		return c.byAnyone[shorten(r.ID())]
	}
	return said
}

// isExpiry reports whether a revoke was signed because a date had come. A host signs no other,
// and a device that does so in a space without hosts notes no time for it.
func (c claims) isExpiry(r *authority.Record) bool {
	if r.Kind() != authority.KindRevoke {
		return false
	}
	if via := c.records[r.Via()]; via != nil && via.Level() == authority.Hold {
		return true
	}
	until := int64(c.records[r.Target()].Until())
	return until != 0 && until <= c.now && len(r.Keep()) == 0 && c.of(r) == span{}
}

// made returns when a record was made, if that is known. The expiry of a grant with no date of its own follows that of its heir.
func (c claims) made(r *authority.Record) (at int64, known bool) {
	if c.isExpiry(r) {
		at = int64(c.records[r.Target()].Until())
		return at, at <= c.now
	}
	at = c.of(r).first
	return at, at != 0
}
