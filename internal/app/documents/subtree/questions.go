package subtree

import (
	"crypto/sha256"
	"fmt"
	"hash"

	"harborline/internal/app/guard/audience"
	"harborline/internal/app/guard/door"
	"harborline/schema"
)

// questions makes one question of those about each document, and of its answer one for each.
type questions struct {
	opts schema.WriteOptions
	all  schema.Disclosure
	held bool
	// each is by the path that a document gets.
	each              map[string]string
	versions, subject hash.Hash
}

func newQuestions(opts schema.WriteOptions) *questions {
	return &questions{opts: opts, each: map[string]string{}, versions: sha256.New(), subject: sha256.New()}
}

// consent is what to take each document through the door with, to learn its question.
func (q *questions) consent() schema.Consent {
	return schema.Consent{Confirmed: q.opts.Confirmed && q.opts.Answers == "", KeepMetadata: q.opts.KeepMetadata}
}

// add takes the door's result for a document that is shown under one path and gets another. It passes on any error but a hold.
func (q *questions) add(shown, to string, text door.Cleared, err error) error {
	if err != nil && schema.CodeOf(err) != schema.CodeHeld {
		return err
	}
	q.held, q.each[to] = q.held || err != nil, text.Question
	fmt.Fprintf(q.versions, "%s%q", text.Version, to)
	fmt.Fprint(q.subject, text.State())
	audience.Gather(&q.all, shown, text.Disclosure)
	return nil
}

// check fails unless all the documents may go.
func (q *questions) check(name string) error {
	q.all.Version = fmt.Sprintf("%x", q.versions.Sum(nil))
	if q.opts.Base != "" && q.opts.Base != q.all.Version {
		return door.ErrChanged(name)
	}
	q.all.Question = door.Question(string(q.subject.Sum(nil)), q.all)
	return door.Agreed(q.opts.Consent, name, q.all, q.held)
}

// answerFor returns the consent for one document, once check has passed.
func (q *questions) answerFor(to string) schema.Consent {
	consent := q.opts.Consent
	if consent.Answers != "" {
		consent.Answers = q.each[to]
	}
	return consent
}
