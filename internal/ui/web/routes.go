package web

import (
	"context"
	"maps"
	"net/http"

	"harborline/client"
)

// versionRequest picks a version of a document, or the current one.
type versionRequest struct {
	client.Doc
	Version string `json:"version"`
}

// repeatRequest picks a version to make current again.
type repeatRequest struct {
	versionRequest
	client.Consent
}

type listRequest struct {
	Scope    string `json:"scope"`
	Deleted  bool   `json:"deleted"`
	SetAside bool   `json:"set_aside"`
}

type moveRequest struct {
	From client.Doc `json:"from"`
	To   client.Doc `json:"to"`
	// Base is the version that the user was asked about, if any.
	Base string `json:"base"`
	client.Consent
}

// local makes a write return once it is on this device's disk. The pages show how it fares from there.
func local() client.WriteOptions { return client.WriteOptions{Wait: client.Local} }

func consenting(consent client.Consent) client.WriteOptions {
	return client.WriteOptions{Wait: client.Local, Consent: consent}
}

// routes puts every operation behind the token. A later one replaces an earlier one of the same name.
func (s *Server) routes(tables []Operations) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{name...}", serveStatic)
	mux.HandleFunc("GET /download/{ticket}", s.download)
	mux.HandleFunc("GET /play/{ticket}", s.play)
	mux.Handle("POST /api/login", call(s.login))
	all := Operations{}
	for _, table := range tables {
		maps.Copy(all, table)
	}
	for name, handler := range all {
		mux.Handle("POST /api/"+name, s.authorized(handler))
	}
	return mux
}

// operations lists all that the token allows. The rest of the peer's API is out of a page's reach.
func (s *Server) operations() []Operations {
	return []Operations{
		stageOperations(),
		s.documentOperations(),
		s.treeOperations(),
		commentOperations(s.peer),
		sharingOperations(s.peer),
		ownerOperations(s.peer),
		memberOperations(s.peer),
		networkOperations(s.peer),
		releaseOperations(s.peer),
		offlineOperations(s.peer),
		s.deviceOperations(),
		s.conversationOperations(),
	}
}

func (s *Server) documentOperations() Operations {
	c := s.peer
	return Operations{
		"overview": call(s.overview),
		"events":   s.events,
		"recent":   call(s.recent),
		"search":   call(c.Search),
		"preview":  call(preview),
		"read":     call(s.read),
		"compare":  call(s.compare),
		"pdf":      call(s.drawPages),

		"pages/find":   call(c.FindOnPages),
		"pages/redact": call(c.RedactPages),

		"view":          call(s.view),
		"view/mail":     call(s.isMail),
		"view/download": call(s.offerPart),
		"view/play":     call(s.offerRecording),

		"typing/save":     call(c.SaveTyped),
		"typing/updates":  call(c.Typed),
		"typing/download": call(s.noteDraft),
		"changes":         call(s.changes),

		"documents": call(func(ctx context.Context, r listRequest) ([]client.Document, error) {
			return c.List(ctx, r.Scope, client.ListOptions{Deleted: r.Deleted, SetAside: r.SetAside, Partial: true}) // the page says if some wait for a key
		}),
		"document": call(c.Stat),
		"history":  call(c.Log),
		"delete": call(func(ctx context.Context, doc client.Doc) (client.Written, error) {
			return c.Remove(ctx, doc, local())
		}),
		"move": call(func(ctx context.Context, r moveRequest) (client.Written, error) {
			opts := consenting(r.Consent)
			opts.Base = r.Base
			return c.Move(ctx, r.From, r.To, opts)
		}),
		"pin": call(func(ctx context.Context, r client.PinRequest) (client.Document, error) {
			return c.Pin(ctx, r.Doc, r.Pinned)
		}),
		"erase":        call(evenIfPending(leavesACopy, c.Erase)),
		"redact":       call(evenIfPending(func(r client.Redaction) bool { return r.Resource != "" }, c.Redact)),
		"scope/delete": call(evenIfPending(leavesACopy, c.DeleteScope)),
		"restore": call(func(ctx context.Context, r repeatRequest) (client.Written, error) {
			return c.Restore(ctx, r.Doc, r.Version, consenting(r.Consent))
		}),
		"accept": call(func(ctx context.Context, r repeatRequest) (client.Written, error) {
			return c.Accept(ctx, r.Doc, r.Version, consenting(r.Consent))
		}),
		"decline": call(func(ctx context.Context, r versionRequest) (client.Written, error) {
			return c.Decline(ctx, r.Doc, r.Version, local())
		}),
		"allow": call(c.AllowFileWith),
		"discard": call(func(ctx context.Context, r client.AllowRequest) (client.Allowed, error) {
			return c.DiscardFile(ctx, r.Path)
		}),

		"publish":              call(c.Publish),
		"publication":          call(c.PublicCopy),
		"publication/withdraw": call(c.Withdraw),
		"publications": call(func(ctx context.Context, _ client.Done) ([]client.Publication, error) {
			return c.Publications(ctx, "")
		}),
		"follow": call(func(ctx context.Context, r client.FollowRequest) (client.Followed, error) {
			return c.Follow(ctx, r.Link)
		}),
		"unfollow": command(func(ctx context.Context, r client.FollowRequest) error {
			return c.Unfollow(ctx, r.Link)
		}),
		"following": call(func(ctx context.Context, _ client.Done) ([]client.Followed, error) {
			return c.Following(ctx)
		}),
		"following/download": call(s.offerFollowed),
	}
}

// evenIfPending answers with the result of a change that is pending, and not with its error, if the page needs that result.
func evenIfPending[In, Out any](needed func(Out) bool, change func(context.Context, In) (Out, error)) func(context.Context, In) (Out, error) {
	return func(ctx context.Context, in In) (Out, error) {
		out, err := change(ctx, in)
		if client.CodeOf(err) == client.CodeTimeout && needed(out) {
			err = nil
		}
		return out, err
	}
}

// leavesACopy reports whether all that an erasure still waits for is named among what stays.
func leavesACopy(erased client.Erased) bool { return erased.Confirmed && len(erased.Stays) > 0 }
