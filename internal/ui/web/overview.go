package web

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"harborline/client"
)

// overview is what every page needs: the user, their spaces, and what waits for them.
type overview struct {
	Me          client.Identity      `json:"me"`
	Scopes      []client.Scope       `json:"scopes"`
	Spaces      []client.SpaceStatus `json:"spaces"`
	Problems    []string             `json:"problems"`
	Contacts    []client.Contact     `json:"contacts"`
	Notices     []client.Notice      `json:"notices"`
	SetAside    []client.Version     `json:"set_aside"`
	Folders     []client.Folder      `json:"folders"`
	LateCuts    []lateCut            `json:"late_cuts"`
	Devices     []client.Device      `json:"devices"`
	Unsaved     []client.UnsavedFile `json:"unsaved"`
	Cooperative client.Cooperative   `json:"cooperative"`
	Version     string               `json:"version"`
	Outdated    []string             `json:"outdated"`
	Available   string               `json:"available"`
	// SourceSpaces are those where the user is under an alias.
	SourceSpaces []string `json:"source_spaces"`
	// Light is set if the device has a budget, or is short of room.
	Light bool `json:"light"`
	// Attached is set while the device is in touch with the network.
	Attached bool `json:"attached"`
}

type lateCut struct {
	Space string `json:"space"`
	client.LateCut
}

func (s *Server) overview(ctx context.Context, _ client.Done) (o overview, err error) {
	status, err := s.peer.Status(ctx)
	if err != nil {
		return o, err
	}
	o.Spaces, o.Problems, o.Attached = status.Spaces, status.Problems, status.Attached
	o.Version, o.Outdated, o.Available = status.Version, status.Outdated, status.Available
	if o.Me, err = s.peer.Identity(ctx); err != nil {
		return o, err
	}
	if o.Scopes, err = s.peer.Scopes(ctx, ""); err != nil {
		return o, err
	}
	if o.Contacts, err = s.peer.Contacts(ctx); err != nil {
		return o, err
	}
	if o.Notices, err = s.peer.Notices(ctx); err != nil {
		return o, err
	}
	if o.SetAside, err = s.peer.SetAside(ctx, ""); err != nil {
		return o, err
	}
	if o.Folders, err = s.peer.GlanceAtFolders(ctx); err != nil {
		return o, err
	}
	if o.Devices, err = s.peer.Devices(ctx); err != nil {
		return o, err
	}
	if o.Unsaved, err = s.peer.Unsaved(ctx); err != nil {
		return o, err
	}
	if o.Cooperative, err = s.peer.Cooperative(ctx); err != nil {
		return o, err
	}
	settings, err := s.peer.Settings(ctx)
	if err != nil {
		return o, err
	}
	o.Light = settings.Budget > 0 || status.Light != nil
	if o.SourceSpaces, err = s.spacesOwnedBy(ctx, o.Me.Aliases); err != nil {
		return o, err
	}
	for _, space := range status.Spaces {
		// The status names a problem for each space with late cuts, so the others need no question.
		if len(space.Problems) == 0 || !slices.ContainsFunc(o.Scopes, func(scope client.Scope) bool {
			return scope.Space == space.Space && scope.Parent == "" && scope.Level == client.Admin
		}) {
			continue
		}
		cuts, err := s.peer.LateCuts(ctx, space.Space)
		if err != nil {
			return o, err
		}
		for _, cut := range cuts {
			o.LateCuts = append(o.LateCuts, lateCut{space.Space, cut})
		}
	}
	return o, nil
}

func (s *Server) spacesOwnedBy(ctx context.Context, people []string) (owned []string, err error) {
	if len(people) == 0 {
		return nil, nil
	}
	spaces, err := s.peer.Spaces(ctx)
	for _, space := range spaces {
		if slices.ContainsFunc(space.Owners, func(owner string) bool { return slices.Contains(people, owner) }) {
			owned = append(owned, space.Space)
		}
	}
	return owned, err
}

// events relays the peer's events, one JSON value on each line, starting with [client.EventReady].
func (s *Server) events(w http.ResponseWriter, r *http.Request) {
	stream, err := s.peer.Watch(r.Context(), client.WatchOptions{})
	if err != nil {
		fail(w, err)
		return
	}
	defer stream.Close()
	w.Header().Set("Content-Type", client.ContentFrames)
	lines, flusher := json.NewEncoder(w), http.NewResponseController(w)
	for event := (client.Event{Kind: client.EventReady}); err == nil; event, err = stream.Next() {
		if lines.Encode(event) != nil || flusher.Flush() != nil {
			return
		}
	}
}
