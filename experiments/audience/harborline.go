package main

import (
	"bytes"
	"context"
	"fmt"
	"path/filepath"

	"harborline/client"
	"harborline/internal/ui/cluster"
)

// harborline is a peer with the default settings, driven through its API.
type harborline struct {
	*machine
	client *client.Client
	doc    client.Doc
	events *client.Events
}

func (h *harborline) start(ctx context.Context, others *meeting) error {
	// The first host starts alone, and the rest find the network through it.
	var card string
	var err error
	if h.index == firstHost {
		if card, err = h.serve(ctx); err != nil {
			return err
		}
	}
	cards, err := others.share(ctx, "first host", card)
	if err != nil {
		return err
	}
	if h.index != firstHost {
		if card, err = h.serve(ctx, "--peer", cards[firstHost]); err != nil {
			return err
		}
	}
	if cards, err = others.share(ctx, "cards", card); err != nil {
		return err
	}
	var space string
	if h.index == author {
		if space, err = h.found(ctx, cards); err != nil {
			return err
		}
	}
	spaces, err := others.share(ctx, "space", space)
	if err != nil {
		return err
	}
	h.doc = client.Doc{Scope: spaces[author], Path: "draft"}
	if h.index >= firstReader {
		h.events, err = h.client.Watch(ctx, client.WatchOptions{Kinds: []client.EventKind{client.EventVersion}})
	}
	return err
}

// serve makes the peer and runs it, and returns its card once it has found its place in the network.
func (h *harborline) serve(ctx context.Context, flags ...string) (string, error) {
	home := filepath.Join(h.dir, "home")
	role := []string{"--follow-strangers", "--recovery-file", filepath.Join(h.dir, "recovery")}
	if isHost(h.index) {
		role, flags = []string{"--community"}, append(flags, "--listen", fmt.Sprint(":", h.peerPort(h.index)), "--advertise", h.address(h.index))
	}
	if _, err := h.output(ctx, append([]string{"--home", home, "init", "--name", fmt.Sprint("peer-", h.index)}, role...)...); err != nil {
		return "", err
	}
	if err := h.launch(ctx, nil, append([]string{"--home", home, "serve"}, flags...)...); err != nil {
		return "", err
	}
	h.client = client.New(home)
	if err := cluster.Poll(ctx, func() error {
		status, err := h.client.Status(ctx)
		if err == nil && (!status.Ready || !status.Community && !status.Attached) {
			return fmt.Errorf("the peer knows of %d community peers, and is not ready", status.Directory)
		}
		return err
	}); err != nil {
		return "", err
	}
	id, err := h.client.Identity(ctx)
	return id.Card, err
}

// found makes the space on the hosts, and lets every reader in.
func (h *harborline) found(ctx context.Context, cards []string) (string, error) {
	space, err := h.client.CreateSpace(ctx, client.SpaceRequest{Name: "desk", Hosts: cards[firstHost:firstReader]})
	if err != nil {
		return "", err
	}
	for _, card := range cards[firstReader:] {
		if _, err := h.client.Grant(ctx, client.GrantRequest{Who: card, Scope: space.Space, Level: client.Read}); err != nil {
			return "", err
		}
	}
	return space.Space, nil
}

func (h *harborline) write(ctx context.Context, content []byte) error {
	_, err := h.client.Put(ctx, h.doc, bytes.NewReader(content), client.WriteOptions{})
	return err
}

func (h *harborline) await(ctx context.Context, content []byte) error {
	for {
		if _, err := h.events.Next(); err != nil {
			return err
		}
		got, err := h.client.ReadAll(ctx, h.doc, "")
		if err != nil || bytes.Equal(got, content) {
			return err
		}
	}
}
