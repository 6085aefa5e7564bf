// This program stands for someone else's: the test builds it in a module of its own.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"harborline/client"
)

func main() {
	ctx, c := context.Background(), client.New(os.Args[1])
	if _, err := c.CreateSpace(ctx, client.SpaceRequest{Name: "desk", NoHosts: true}); err != nil {
		log.Fatal(err)
	}
	doc := client.Doc{Scope: "desk", Path: "draft.md"}
	if _, err := c.Put(ctx, doc, strings.NewReader("first words"), client.WriteOptions{Wait: client.Local}); err != nil {
		log.Fatal(err)
	}
	content, err := c.Get(ctx, doc, "")
	if err != nil {
		log.Fatal(err)
	}
	defer content.Close()
	if _, err := io.Copy(os.Stdout, content); err != nil {
		log.Fatal(err)
	}
	_, err = c.Get(ctx, client.Doc{Scope: "desk", Path: "absent"}, "")
	fmt.Print(", ", client.CodeOf(err) == client.CodeNotFound)
}
