package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"

	"harborline/client"
)

// operation is one request in the words of each interface.
type operation struct {
	// call uses the Go client.
	call func(context.Context, *client.Client) (any, error)
	// cli are the arguments of harborline.
	cli []string
	// path and curl are the HTTP request, and curl's further arguments.
	path string
	curl []string
	// check judges the answer: its JSON, or the bytes of a document.
	check func(io.Reader) error
}

// way is an interface to a peer. It returns once the whole answer has been received, and gives back the check if that is still to do.
type way struct {
	name string
	do   func(context.Context, operation) (check func() error, err error)
}

func waysInto(binary, home string, c *client.Client) []way {
	return []way{
		{"Go client", func(ctx context.Context, op operation) (func() error, error) {
			answer, err := op.call(ctx, c)
			if content, ok := answer.(*client.Content); ok && err == nil {
				return nil, errors.Join(op.check(content), content.Close())
			}
			return func() error {
				text, err := json.Marshal(answer)
				return errors.Join(err, op.check(bytes.NewReader(text)))
			}, err
		}},
		{"curl", func(ctx context.Context, op operation) (func() error, error) {
			cmd := exec.CommandContext(ctx, "curl", append([]string{"-q", "-sSf", "--noproxy", "*", "--unix-socket", client.SocketName, "http://harborline" + op.path}, op.curl...)...)
			cmd.Dir = home
			return runChecked(cmd, op)
		}},
		{"CLI", func(ctx context.Context, op operation) (func() error, error) {
			return runChecked(exec.CommandContext(ctx, binary, append([]string{"--home", home, "--json"}, op.cli...)...), op)
		}},
	}
}

// runChecked holds back an answer of modest size for checking later, and checks a larger one as it comes.
func runChecked(cmd *exec.Cmd, op operation) (check func() error, _ error) {
	var stderr, held bytes.Buffer
	cmd.Stderr = &stderr
	out, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	if _, err = io.CopyN(&held, out, 32<<20); errors.Is(err, io.EOF) {
		check, err = func() error { return op.check(&held) }, nil
	} else if err == nil {
		err = errors.Join(op.check(io.MultiReader(&held, out)), out.Close())
	}
	if err := errors.Join(err, cmd.Wait()); err != nil {
		return nil, fmt.Errorf("%w: %s", err, stderr.Bytes())
	}
	return check, nil
}

// expect checks a JSON answer.
func expect[T any](right func(T) bool) func(io.Reader) error {
	return func(r io.Reader) error {
		var answer T
		if err := json.NewDecoder(r).Decode(&answer); err != nil {
			return err
		}
		if !right(answer) {
			return fmt.Errorf("a wrong answer: %.300s", fmt.Sprintf("%+v", answer))
		}
		return nil
	}
}

func docQuery(doc client.Doc) string {
	return "?" + url.Values{"scope": {doc.Scope}, "path": {doc.Path}}.Encode()
}

func jsonBody(request any) []string {
	text, _ := json.Marshal(request) // the client's requests always encode
	return []string{"-d", string(text)}
}

func putOp(doc client.Doc, file string) operation {
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) {
			f, err := os.Open(file)
			if err != nil {
				return nil, err
			}
			defer f.Close()
			return c.Put(ctx, doc, f, client.WriteOptions{})
		},
		cli: []string{"put", file, doc.String()}, path: "/v1/content" + docQuery(doc), curl: []string{"-T", file},
		check: expect(func(w client.Written) bool { return w.State.Reached(client.Saved) }),
	}
}

func getOp(doc client.Doc, size int64, crc uint32) operation {
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) { return c.Get(ctx, doc, "") },
		cli:  []string{"get", doc.String()}, path: "/v1/content" + docQuery(doc),
		check: func(content io.Reader) error { return checkContent(content, size, crc) },
	}
}

func listOp(scope, prefix string, documents int) operation {
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) {
			return c.List(ctx, scope, client.ListOptions{Prefix: prefix})
		},
		cli: []string{"ls", scope + ":" + prefix}, path: "/v1/documents?" + url.Values{"scope": {scope}, "prefix": {prefix}}.Encode(),
		check: expect(func(docs []client.Document) bool { return len(docs) == documents }),
	}
}

func logOp(doc client.Doc, versions int) operation {
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) { return c.Log(ctx, doc) },
		cli:  []string{"log", doc.String()}, path: "/v1/history" + docQuery(doc),
		check: expect(func(log []client.Version) bool { return len(log) == versions && log[0].Current }),
	}
}

func grantOp(card, scope string) operation {
	request := client.GrantRequest{Who: card, Scope: scope, Level: client.Read}
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) { return c.Grant(ctx, request) },
		cli:  []string{"grant", card, scope, "--level", "read"}, path: "/v1/grants", curl: jsonBody(request),
		check: expect(func(g client.Granted) bool { return g.Grant != "" }),
	}
}

func canOp(person, scope string) operation {
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) {
			return c.Can(ctx, person, client.Read, scope)
		},
		cli: []string{"can", person, "read", scope}, path: "/v1/can?" + url.Values{"who": {person}, "level": {"read"}, "target": {scope}}.Encode(),
		check: expect(func(a client.Answer) bool { return a.Allowed }),
	}
}

func revokeOp(person, scope string) operation {
	request := client.RevokeRequest{Who: person, Scope: scope}
	return operation{
		call: func(ctx context.Context, c *client.Client) (any, error) { return c.Revoke(ctx, request) },
		cli:  []string{"revoke", person, scope, "--yes"}, path: "/v1/revoke", curl: jsonBody(request),
		check: expect(func(r client.Revocation) bool { return len(r.Lost) == 1 && r.Lost[0] == person }),
	}
}
