package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"harborline/client"
	"harborline/internal/identity"
	"harborline/internal/ui/cluster"
)

const (
	agedScope = "aged"
	// versionsPerRemoval is how a space's past divides between versions and removals.
	versionsPerRemoval = 50
)

// aged is a space with a long past and little in use: one story, and a guest who has been let in and out many times.
type aged struct {
	host, owner, newcomer *cluster.Peer
	story                 client.Doc
	// text is the story's, and written has the versions that the operations have made.
	text    string
	written []string
	editor  client.Typed
	people  []identity.Card
	records bytes.Buffer
}

// timed is an operation on an aged space. Its runs are numbered from 0.
type timed struct {
	name string
	runs int
	do   func(ctx context.Context, run int) error
}

// growth times each operation at two ages. A ratio near 1 means that its cost follows what is in use, and one near 10 that it follows the past.
func (r run) growth(ctx context.Context, part *Part) error {
	names, young, err := r.timeAtAge(ctx, max(1, r.Age/10))
	if err != nil {
		return err
	}
	_, old, err := r.timeAtAge(ctx, r.Age)
	for i := range old {
		part.add(names[i], old[i]/young[i], fmt.Sprintf("times: %.1f ms, then %.1f", young[i], old[i]))
	}
	return err
}

func (r run) timeAtAge(ctx context.Context, age int) (names []string, medians []float64, _ error) {
	r.step(fmt.Sprintf("growth: a past of %d versions", age))
	c, err := r.cluster(ctx, filepath.Join("growth", fmt.Sprint(age)), 2)
	if err != nil {
		return nil, nil, err
	}
	defer c.Close()
	a := &aged{host: c.Community[0], owner: c.Devices[0], newcomer: c.Devices[1], story: client.Doc{Scope: agedScope, Path: "story.md"}}
	if err := a.fill(ctx, age); err != nil {
		return nil, nil, err
	}
	for _, op := range slices.Concat(a.onDocuments(), a.onAccess(), a.onPeers()) {
		r.step("growth: " + op.name)
		times := make([]time.Duration, op.runs)
		for i := range times {
			start := time.Now()
			if err := op.do(ctx, i); err != nil {
				return nil, nil, fmt.Errorf("%s: %w", op.name, err)
			}
			times[i] = time.Since(start)
		}
		names, medians = append(names, op.name), append(medians, summarise(times).P50)
	}
	return names, medians, nil
}

func (a *aged) fill(ctx context.Context, age int) error {
	c := a.owner.Client
	if _, err := c.CreateSpace(ctx, client.SpaceRequest{Name: agedScope}); err != nil {
		return err
	}
	guest := identity.NewDevice(identity.NewRecovery()).Card()
	for range age / versionsPerRemoval {
		if err := errors.Join(a.grant(ctx, guest), a.revoke(ctx, guest)); err != nil {
			return err
		}
	}
	if _, err := c.Import(ctx, agedScope, func(yield func(client.File, error) bool) {
		for i := 0; i < age && yield(client.File{Path: a.story.Path, Size: 8, Content: strings.NewReader(fmt.Sprintf("%08d", i))}, nil); i++ {
		}
	}, client.WriteOptions{Wait: client.Replicated, Timeout: patience}); err != nil {
		return err
	}
	for range repeats {
		a.people = append(a.people, identity.NewDevice(identity.NewRecovery()).Card())
	}
	return errors.Join(a.put(ctx, 0), inSync(ctx, a.owner))
}

// failure keeps only the error of a call.
func failure[T any](_ T, err error) error { return err }

func (a *aged) put(ctx context.Context, run int) error {
	a.text = fmt.Sprintf("The harbour, take %d.", len(a.written)+run)
	written, err := a.owner.Client.Put(ctx, a.story, strings.NewReader(a.text), client.WriteOptions{})
	a.written = append(a.written, written.Version)
	return err
}

func (a *aged) read(ctx context.Context, on *cluster.Peer) error {
	text, err := on.Client.ReadAll(ctx, a.story, "")
	if err == nil && string(text) != a.text {
		err = fmt.Errorf("%s reads %q, and not %q", on.Name, text, a.text)
	}
	return err
}

func (a *aged) grant(ctx context.Context, to identity.Card) error {
	return failure(a.owner.Client.Grant(ctx, client.GrantRequest{Who: to.String(), Scope: agedScope, Level: client.Read, Quiet: true}))
}

func (a *aged) revoke(ctx context.Context, from identity.Card) error {
	return failure(a.owner.Client.Revoke(ctx, client.RevokeRequest{Who: from.Person.String(), Scope: agedScope}))
}

func (a *aged) typeOn(ctx context.Context, _ int) error {
	a.text += "."
	doc := client.Doc{Scope: agedScope, Resource: a.editor.Document.Resource}
	saved, err := a.owner.Client.SaveTyped(ctx, client.TypedSave{Doc: doc, Base: a.editor.Base, Origin: a.editor.Origin, Whole: true,
		Text: a.text, Update: []byte(a.text), Since: time.Now()})
	a.editor.Base = []string{saved.Version}
	return err
}

// merge makes two concurrent versions and joins them.
func (a *aged) merge(ctx context.Context, run int) error {
	c := a.owner.Client
	if err := a.put(ctx, run); err != nil {
		return err
	}
	apart := client.WriteOptions{Base: a.written[len(a.written)-1], Fork: true}
	return errors.Join(
		failure(c.Put(ctx, a.story, strings.NewReader("First.\n\n"+a.text), apart)),
		failure(c.Put(ctx, a.story, strings.NewReader(a.text+"\n\nLast."), apart)),
		failure(c.Settle(ctx, a.story, client.WriteOptions{})))
}

func (a *aged) onDocuments() []timed {
	c := a.owner.Client
	return []timed{
		{"put", repeats, a.put},
		{"get", repeats, func(ctx context.Context, _ int) error { return a.read(ctx, a.owner) }},
		{"get an earlier version", repeats, func(ctx context.Context, i int) error { return failure(c.ReadAll(ctx, a.story, a.written[i])) }},
		{"get by the start of a version's ID", repeats, func(ctx context.Context, i int) error {
			return failure(c.ReadAll(ctx, a.story, a.written[i][:12]))
		}},
		{"ls", repeats, func(ctx context.Context, _ int) error { return failure(c.List(ctx, agedScope, client.ListOptions{})) }},
		{"the first page of the log", repeats, func(ctx context.Context, _ int) (err error) {
			for _, err = range c.LogPages(ctx, a.story, 50) {
				break
			}
			return err
		}},
		{"open the editor", repeats, func(ctx context.Context, _ int) (err error) {
			a.editor, err = c.Typed(ctx, client.TypedRequest{Doc: a.story})
			return err
		}},
		{"an editor's save", repeats, a.typeOn},
		{"an editor's catching up", repeats, func(ctx context.Context, _ int) error {
			return failure(c.Typed(ctx, client.TypedRequest{Doc: a.story, Base: a.editor.Base, Origin: a.editor.Origin}))
		}},
		{"three puts and a merge", repeats, a.merge},
		{"restore", repeats, func(ctx context.Context, i int) error {
			return failure(c.Restore(ctx, a.story, a.written[i], client.WriteOptions{}))
		}},
		{"rename", repeats, func(ctx context.Context, i int) error {
			from := a.story
			a.story.Path = fmt.Sprintf("story-%d.md", i)
			return failure(c.Move(ctx, from, a.story, client.WriteOptions{}))
		}},
		{"comment", repeats, func(ctx context.Context, _ int) error {
			return failure(c.Comment(ctx, client.CommentRequest{Doc: a.story, Passage: &client.Passage{Quote: "harbour"}, Text: "Which?"}))
		}},
		{"list comments", repeats, func(ctx context.Context, _ int) error { return failure(c.Comments(ctx, a.story)) }},
		{"search", repeats, func(ctx context.Context, _ int) error {
			return failure(c.Search(ctx, client.SearchRequest{Query: "harbour"}))
		}},
		{"publish", repeats, func(ctx context.Context, i int) error {
			return errors.Join(a.put(ctx, i), failure(c.Publish(ctx, client.PublishRequest{Doc: a.story, Despite: true})))
		}},
		{"two puts, and erasing the first", 3, func(ctx context.Context, i int) error {
			return errors.Join(a.put(ctx, i), a.put(ctx, i), failure(c.Erase(ctx, client.EraseRequest{Doc: a.story, Version: a.written[len(a.written)-2]})))
		}},
	}
}

func (a *aged) onAccess() []timed {
	c := a.owner.Client
	return []timed{
		{"grant", repeats, func(ctx context.Context, i int) error { return a.grant(ctx, a.people[i]) }},
		{"can", repeats, func(ctx context.Context, i int) error {
			return failure(c.Can(ctx, a.people[i].Person.String(), client.Read, agedScope))
		}},
		{"who", repeats, func(ctx context.Context, _ int) error { return failure(c.Who(ctx, agedScope)) }},
		{"revoke", repeats, func(ctx context.Context, i int) error { return a.revoke(ctx, a.people[i]) }},
		{"make a group", repeats, func(ctx context.Context, i int) error {
			return failure(c.CreateGroup(ctx, fmt.Sprintf("%s/desk%d", agedScope, i)))
		}},
		{"status", repeats, func(ctx context.Context, _ int) error { return failure(c.Status(ctx)) }},
		{"the access log, which lists the past", 3, func(ctx context.Context, _ int) error { return failure(c.AccessLog(ctx, agedScope)) }},
		{"export the records, which are the past", 1, func(ctx context.Context, _ int) error { return c.ExportRecords(ctx, agedScope, &a.records) }},
		{"import them again", 1, func(ctx context.Context, _ int) error { return failure(c.ImportRecords(ctx, &a.records)) }},
	}
}

func (a *aged) onPeers() []timed {
	restart := func(p *cluster.Peer) func(context.Context, int) error {
		return func(ctx context.Context, _ int) error {
			return errors.Join(p.Stop(ctx), p.Start(ctx), inSync(ctx, p))
		}
	}
	return []timed{
		{"restart a host", 3, restart(a.host)},
		{"restart a device", 3, restart(a.owner)},
		{"a newcomer's first read", 1, func(ctx context.Context, _ int) error {
			granted, err := a.owner.Client.Grant(ctx, client.GrantRequest{Who: a.newcomer.Card, Scope: agedScope, Level: client.Read})
			if err != nil {
				return err
			}
			return errors.Join(failure(a.newcomer.Client.Join(ctx, granted.Link)), poll(ctx, func() error { return a.read(ctx, a.newcomer) }))
		}},
		{"its next, after a crash while catching up", 1, func(ctx context.Context, _ int) error {
			a.newcomer.Kill()
			return errors.Join(a.newcomer.Start(ctx), poll(ctx, func() error { return a.read(ctx, a.newcomer) }))
		}},
		{"delete the space, which erases the past", 1, func(ctx context.Context, _ int) error {
			return failure(a.owner.Client.DeleteScope(ctx, client.DeleteScopeRequest{Scope: agedScope, Waiting: client.Waiting{Timeout: client.Duration(patience)}}))
		}},
	}
}
