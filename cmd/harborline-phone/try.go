package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"

	"harborline/client"
	"harborline/internal/ui/cluster"
	"harborline/internal/ui/phone"
)

type tryCmd struct {
	Port uint16 `help:"The port on loopback. The default is a free one."`
}

func (c tryCmd) Run(ctx context.Context, out io.Writer) (err error) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(c.Port)})
	if err != nil {
		return err
	}
	defer listener.Close()
	dir, err := os.MkdirTemp("", "harborline-trial")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	fmt.Fprintln(out, "Building the app. The first time takes a few minutes.")
	site, err := phone.Build(ctx)
	if err != nil {
		return err
	}
	program, err := cluster.Build(ctx, dir)
	if err != nil {
		return err
	}
	network, err := cluster.Up(ctx, cluster.Options{Binary: program, Dir: dir, Community: 3, Devices: 1, Bridge: true})
	if err != nil {
		return err
	}
	defer network.Close()
	editor := network.Devices[0]
	link, err := invite(ctx, editor.Client)
	if err != nil {
		return err
	}
	go func() { _ = http.Serve(listener, site) }() // ends with the listener
	fmt.Fprintf(out, "Open this in a browser, to join as a reporter:\n\n    http://%s/#%s\n\n", listener.Addr(), link)
	fmt.Fprintf(out, "This opens the editor's side:\n\n    %s --home %s\n\nCtrl-C ends the trial, and deletes its network.\n", program, editor.Home)
	<-ctx.Done()
	return nil
}

// invite makes a space with a document, and returns an invitation to it.
func invite(ctx context.Context, editor *client.Client) (string, error) {
	const space = "Trial"
	if _, err := editor.CreateSpace(ctx, client.SpaceRequest{Name: space}); err != nil {
		return "", err
	}
	text := strings.NewReader("# Welcome\n\nEdit this, and watch it change on the editor's side.\n")
	if _, err := editor.Put(ctx, client.Doc{Scope: space, Path: "welcome.md"}, text, client.WriteOptions{}); err != nil {
		return "", err
	}
	invitation, err := editor.Invite(ctx, client.InviteRequest{Scope: space, Level: client.Admin})
	return invitation.Link, err
}
