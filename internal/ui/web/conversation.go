package web

import (
	"context"
	"path"
	"slices"
	"strings"

	"harborline/client"
	"harborline/internal/content/merge"
)

// A conversation is a source's space, read in the order of writing. A message is an ordinary
// short text document, so either side may use the command line instead.

// remark is a document of a conversation, with its words if it is a message.
type remark struct {
	client.Document
	Mine bool   `json:"mine"`
	Text string `json:"text,omitempty"`
}

type conversation struct {
	// Remarks are the latest, oldest first, and Earlier counts the rest.
	Remarks []remark `json:"remarks"`
	Earlier int      `json:"earlier"`
}

type conversationRequest struct {
	Scope string `json:"scope"`
	// Limit is how many remarks to answer with.
	Limit uint `json:"limit"`
}

func (s *Server) conversation(ctx context.Context, req conversationRequest) (conversation, error) {
	me, err := s.peer.Identity(ctx)
	if err != nil {
		return conversation{}, err
	}
	docs, err := s.peer.List(ctx, req.Scope, client.ListOptions{Partial: true})
	if err != nil {
		return conversation{}, err
	}
	slices.SortStableFunc(docs, func(a, b client.Document) int { return newestFirst(b, a) })
	out := conversation{Remarks: []remark{}, Earlier: len(docs) - int(min(req.Limit, uint(len(docs))))}
	var said []client.Document
	for _, doc := range docs[out.Earlier:] {
		log, err := s.peer.Log(ctx, client.Doc{Scope: doc.Scope, Resource: doc.Resource})
		if err != nil {
			return conversation{}, err
		}
		said = append(said, turns(doc, log)...)
	}
	slices.SortStableFunc(said, func(a, b client.Document) int { return newestFirst(b, a) })
	for _, doc := range said {
		r := remark{Document: doc, Mine: doc.Author == me.Person || slices.Contains(me.Aliases, doc.Author)}
		if kind := strings.ToLower(path.Ext(doc.Path)); doc.Size <= maxMessage && !doc.OnlineOnly && (kind == ".txt" || kind == ".md") {
			// One that cannot be read is shown as a file, and its download says why.
			if text, err := s.readUpTo(ctx, client.Doc{Scope: doc.Scope, Resource: doc.Resource}, doc.Version, maxMessage); err == nil && merge.IsText(text) {
				r.Text = string(text)
			}
		}
		out.Remarks = append(out.Remarks, r)
	}
	return out, nil
}

// turns returns what each side has made of a document, under its present name, given its log with the newest first.
// A turn is one person's versions in a row, dated by the first and with the words of the last. A renaming is no turn.
// A version that cannot be read may have cut words, so it stands for its author's turn, or if it is the newest for the last turn.
func turns(doc client.Document, log []client.Version) (said []client.Document) {
	var before client.Version
	for i, v := range slices.Backward(log) {
		if last := len(said) - 1; v.Locked && !v.SetAside && last >= 0 && (i == 0 || said[last].Author == v.Author) {
			said[last].Version = v.Version
		}
		if v.Deleted || v.SetAside || v.Locked {
			continue
		}
		renamed := len(said) > 0 && v.Path != before.Path && v.Size == before.Size
		if before = v; renamed {
			continue
		}
		if len(said) == 0 || said[len(said)-1].Author != v.Author {
			said = append(said, doc)
			said[len(said)-1].Written = v.Time
		}
		turn := &said[len(said)-1]
		turn.Author, turn.Version, turn.Size, turn.State = v.Author, v.Version, v.Size, v.State
	}
	if len(said) == 0 {
		return []client.Document{doc}
	}
	return said
}

// conversationOperations are all that a source's page needs of the peer.
func (s *Server) conversationOperations() Operations {
	return Operations{
		"conversation": call(s.conversation),
		"upload":       s.upload,
		"download":     call(s.offerVersion),
	}
}
