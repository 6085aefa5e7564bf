package peer

import (
	"context"
	"errors"
	"io"
	"regexp"
	"syscall"

	"harborline/client"
	"harborline/internal/authority"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
)

// Explain gives any error from a peer a code and, where there is one, a next step.
func Explain(err error) *client.Error {
	if explained, ok := errors.AsType[*client.Error](err); ok {
		return explained
	}
	const (
		freeSpace = "free some disk space; nothing that was reported as saved is lost"
		stopping  = "start the peer again with `harborline serve`"
		repair    = "it is being fetched again from other peers; `harborline verify` checks the whole store"
	)
	for _, known := range []struct {
		cause error
		code  client.Code
		hint  string
	}{
		{vault.ErrNotFound, client.CodeNotFound, "`harborline ls SCOPE` lists the documents, and `harborline status` shows whether more are on their way"},
		{vault.ErrExists, client.CodeExists, ""},
		{vault.ErrNoKey, client.CodeNoKey, "it comes as soon as another reader of the scope is online; try again then"},
		{document.ErrBadPath, client.CodeInvalid, "use a relative path with / between its parts"},
		{document.ErrInvalid, client.CodeInvalid, ""},
		{replicate.ErrForbidden, client.CodeForbidden, "`harborline can me LEVEL SCOPE` says why; an admin can grant it"},
		{replicate.ErrNotFound, client.CodeNotFound, ""},
		{replicate.ErrDamaged, client.CodeDamaged, repair},
		{authority.ErrForbidden, client.CodeForbidden, "`harborline who SCOPE` lists the admins, who can do this"},
		{authority.ErrNotFound, client.CodeNotFound, ""},
		{authority.ErrMalformed, client.CodeInvalid, ""},
		{authority.ErrUnknownRules, client.CodeInvalid, ""},
		{store.ErrFull, client.CodeFull, freeSpace},
		{replicate.ErrNoRoom, client.CodeFull, freeSpace},
		{replicate.ErrClosed, client.CodeUnavailable, stopping},
		{replicate.ErrUnreachable, client.CodeUnavailable, "check that it is running"},
		{syscall.ENOSPC, client.CodeFull, freeSpace},
		{store.ErrCorrupt, client.CodeDamaged, repair},
		{store.ErrClosed, client.CodeUnavailable, stopping},
		{io.ErrUnexpectedEOF, client.CodeInvalid, "the upload ended early, and was not stored; send it again"},
		{context.Canceled, client.CodeUnavailable, "the request was interrupted, or the peer is stopping"},
		{context.DeadlineExceeded, client.CodeUnavailable, "check the network, and try again"},
	} {
		if errors.Is(err, known.cause) {
			return &client.Error{Code: known.code, Message: shortenIDs(err.Error()), Hint: known.hint}
		}
	}
	return &client.Error{Code: client.CodeInternal, Message: shortenIDs(err.Error())}
}

// wholeID matches an ID that stands as a word, and so is no part of a path.
var wholeID = regexp.MustCompile(`(^|[\s(])([0-9a-f]{12})[0-9a-f]{52}\b`)

// shortenIDs cuts the IDs that the layers below put in their errors to what a person can read.
func shortenIDs(message string) string { return wholeID.ReplaceAllString(message, "$1$2") }
