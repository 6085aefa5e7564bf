package apitypes

import (
	"cmp"
	"context"
	"errors"
	"io"
	"syscall"

	"harborline/internal/authority"
	"harborline/internal/base/await"
	"harborline/internal/base/lazyre"
	"harborline/internal/base/memshare"
	"harborline/internal/content/document"
	"harborline/internal/content/vault"
	"harborline/internal/sync/replicate"
	"harborline/internal/sync/store"
	"harborline/schema"
)

// Error gives any error from a peer a code and, where there is one, a next step.
func Error(err error) *schema.Error {
	if explained, ok := errors.AsType[*schema.Error](err); ok {
		return explained
	}
	const (
		freeSpace = "free some disk space; nothing that was reported as saved is lost"
		stopping  = "start the peer again with `harborline serve`"
		repair    = "it is being fetched again from other peers; `harborline verify` checks the whole store"
	)
	for _, known := range []struct {
		cause error
		code  schema.Code
		hint  string
	}{
		{replicate.ErrContentAway, schema.CodeUnavailable, "try again when all the hosts are in reach; if it never comes, write the document again, or restore a version that `harborline log` lists"},
		{replicate.ErrContentLate, schema.CodeUnavailable, "try again in a moment; `harborline status` shows how far behind the space is"},
		{replicate.ErrContentGone, schema.CodeNotFound, "unless a peer that is away has it, write the document again, or restore or erase a version; `harborline log` lists them"},
		{vault.ErrDisputed, schema.CodeConflict, "`get --version` reads each; a writer chooses with `harborline inbox set-aside accept VERSION` or `decline VERSION`, or under To review in the app"},
		{vault.ErrSetAside, schema.CodeNotFound, "`harborline inbox set-aside` lists its versions, which `get --version` reads and a writer can accept"},
		{vault.ErrStub, schema.CodeNotFound, "ask someone who has the history"},
		{vault.ErrNotFound, schema.CodeNotFound, "`harborline ls SCOPE` lists the documents, and `harborline status` shows whether more are on their way"},
		{await.ErrBusy, schema.CodeUnavailable, "nothing was changed; let that write finish, or stop it, and try again"},
		{memshare.ErrPaused, schema.CodeUnavailable, "nothing was written; send it again"},
		{memshare.ErrBusy, schema.CodeUnavailable, "let other uploads and downloads finish, or stop them, and try again"},
		{vault.ErrExists, schema.CodeExists, ""},
		{vault.ErrNoKey, schema.CodeNoKey, "it comes as soon as another reader of the scope is online; try again then"},
		{document.ErrBadPath, schema.CodeInvalid, "use a relative path with / between its parts"},
		{document.ErrTooLargeToFollow, schema.CodeTooLarge, "publish it in parts"},
		{vault.ErrTooManyChunks, schema.CodeTooLarge, "read it as a stream, and write it whole or go on in a new document"},
		{document.ErrInvalid, schema.CodeInvalid, ""},
		{replicate.ErrForbidden, schema.CodeForbidden, "`harborline can me LEVEL SCOPE` says why; an admin can grant it"},
		{replicate.ErrCutOff, schema.CodeForbidden, "`harborline status` says where your unsaved work is kept"},
		{replicate.ErrNotFound, schema.CodeNotFound, ""},
		{replicate.ErrNotHere, schema.CodeUnavailable, "try again when this device is online; `harborline ls` marks the documents that need a connection"},
		{replicate.ErrHistoryToCome, schema.CodeUnavailable, "try again in a moment; `harborline status` shows the space in sync once all history has come"},
		{replicate.ErrErased, schema.CodeNotFound, "nothing was written; write it as a new document, in a space or group that still exists"},
		{replicate.ErrDamaged, schema.CodeDamaged, repair},
		{authority.ErrForbidden, schema.CodeForbidden, "`harborline who SCOPE` lists the admins, who can do this"},
		{authority.ErrNotFound, schema.CodeNotFound, ""},
		{authority.ErrMalformed, schema.CodeInvalid, ""},
		{authority.ErrUnknownRules, schema.CodeUpgrade, ""},
		{replicate.ErrParked, schema.CodeUpgrade, "nothing is lost, and your other spaces carry on"},
		{store.ErrFull, schema.CodeFull, freeSpace},
		{replicate.ErrNoRoom, schema.CodeFull, freeSpace},
		{replicate.ErrClosed, schema.CodeUnavailable, stopping},
		{replicate.ErrUnreachable, schema.CodeUnavailable, "check that it is running"},
		{syscall.ENOSPC, schema.CodeFull, freeSpace},
		{store.ErrCorrupt, schema.CodeDamaged, repair},
		{store.ErrClosed, schema.CodeUnavailable, stopping},
		{vault.ErrOverlooked, schema.CodeUnavailable, "the system may be short of memory or of open files; try again"},
		{io.ErrUnexpectedEOF, schema.CodeInvalid, "the upload ended early, and was not stored; send it again"},
		{context.Canceled, schema.CodeUnavailable, "the request was interrupted, or the peer is stopping"},
		{context.DeadlineExceeded, schema.CodeUnavailable, "check the network, and try again"},
	} {
		if errors.Is(err, known.cause) {
			return &schema.Error{Code: known.code, Message: shortenIDs(err.Error()), Hint: known.hint}
		}
	}
	return &schema.Error{Code: schema.CodeInternal, Message: shortenIDs(err.Error())}
}

// wholeID matches an ID that stands as a word, and so is no part of a path.
var wholeID = lazyre.New(`(^|[\s(])([0-9a-f]{12})[0-9a-f]{52}\b`)

// shortenIDs cuts the IDs that the layers below put in their errors to what a person can read.
func shortenIDs(message string) string { return wholeID.ReplaceAllString(message, "$1$2") }

// Failed reports whether an error from a change means that it was not made.
func Failed(err error) bool { return err != nil && schema.CodeOf(err) != schema.CodeTimeout }

// A record cannot be taken back once it has been added: it is in force here, and on its way to
// other peers. So whatever goes wrong after that is reported as [schema.CodeTimeout], which
// means done here and not yet confirmed, and never as a failure.

// DoneHere returns what to report of an error that came after a change was made.
func DoneHere(err error) error {
	if err == nil || schema.CodeOf(err) == schema.CodeTimeout {
		return err
	}
	cause := Error(err)
	return schema.Errorf(schema.CodeTimeout, "done on this device, but not finished: %s", cause.Message).
		WithHint("%s", cmp.Or(cause.Hint, "`harborline status` shows how far it has come"))
}

// Partly returns what to report of an error that stopped a request between its steps. Nothing carries out the rest.
func Partly(done string, err error) error {
	return schema.Errorf(schema.CodeInDoubt, "%s, but the rest was not done: %s", done, Error(err).Message).WithHint("put that right, and ask again")
}

// DocumentError is [Error] with the errors that only an operation on one document has.
func DocumentError(err error) *schema.Error {
	switch {
	case errors.Is(err, vault.ErrMoved):
		return schema.Errorf(schema.CodeMoved, "%v", err).WithHint("nothing was written; if you may open it where it is now, make the change there; if it never arrived there, `harborline restore` brings its text back, unless that was erased")
	case errors.Is(err, vault.ErrOutOfReach):
		return schema.Errorf(schema.CodeMoved, "%v", err).WithHint("someone who may write there can accept this version")
	case errors.Is(err, vault.ErrEditedSince):
		return schema.Errorf(schema.CodeConflict, "%v", err).WithHint("decline this version, and then delete the document if it should still go")
	}
	return Error(err)
}
