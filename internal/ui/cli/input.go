package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"harborline/client"
)

// open opens a file that the user named, or stdin for "-".
func (e *env) open(name string) (io.ReadCloser, error) {
	if name == "-" {
		return e.interruptible(io.NopCloser(e.Stdin)), nil
	}
	f, err := os.Open(name)
	if err != nil {
		return nil, fileError("read", err)
	} else if !isRegular(name) {
		return e.interruptible(f), nil
	}
	return f, nil
}

// isRegular reports whether a name is that of a file, which unlike a pipe can be read again.
func isRegular(name string) bool {
	info, err := os.Stat(name)
	return name != "-" && err == nil && info.Mode().IsRegular()
}

// interruptible returns an input in a form whose reads fail at an interrupt. So does its end, if that
// comes with one: Ctrl-C also stops whatever writes to a pipe, and that often happens first.
func (e *env) interruptible(input io.ReadCloser) io.ReadCloser {
	r, w := io.Pipe()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer input.Close()
		_, err := io.Copy(w, input)
		awaitSentSignals()
		if signal.Stop(signals); len(signals) > 0 {
			err = context.Canceled
		}
		w.CloseWithError(err)
	}()
	go func() {
		<-e.interrupted
		w.CloseWithError(context.Canceled)
	}()
	return r
}

// fileError words a failure to read or write one of the user's files.
func fileError(verb string, err error) error {
	failed, ok := errors.AsType[*fs.PathError](err)
	if !ok {
		return err
	}
	return client.Errorf(client.CodeInvalid, "cannot %s %s: %v", verb, failed.Path, failed.Err).
		WithHint("check the path and its permissions")
}

// decodeText drops a byte order mark, and converts the UTF-16 that Windows shells write.
func decodeText(r io.Reader) io.Reader {
	return transform.NewReader(r, unicode.BOMOverride(transform.Nop))
}

// pasted returns a card or link that was given as is, as @FILE, or as "-" for stdin.
func (e *env) pasted(arg string) (string, error) {
	name, isFile := strings.CutPrefix(arg, "@")
	if !isFile && arg != "-" {
		return arg, nil
	}
	f, err := e.open(name)
	if err != nil {
		return "", err
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(decodeText(f), maxPastedBytes+1))
	if err != nil {
		return "", fileError("read", err)
	}
	if len(text) > maxPastedBytes {
		return "", client.Errorf(client.CodeTooLarge, "%s is too large to be a card or a link", name).
			WithHint("save only the card or link in it")
	}
	return string(text), nil
}

// allPasted is pasted for a repeated flag.
func (e *env) allPasted(args []string) ([]string, error) {
	var texts []string
	for _, arg := range args {
		text, err := e.pasted(arg)
		if err != nil {
			return nil, err
		}
		texts = append(texts, text)
	}
	return texts, nil
}

// confirm asks at the terminal, and returns nil only for a yes. A script has to pass --yes.
func (e *env) confirm(ctx context.Context, question string) error {
	if !isTerminal(e.Stdin) {
		return usage("pass --yes to go ahead", "nothing was changed: there is no terminal to confirm at")
	}
	answer, err := e.ask(ctx, question+" [y/N] ")
	if err != nil || answer == "y" || answer == "yes" {
		return err
	}
	e.note("Nothing was changed.")
	return errNo
}

// decide asks at the terminal a question that has no safe default.
func (e *env) decide(ctx context.Context, question string) (bool, error) {
	switch answer, err := e.ask(ctx, question+" [y/n] "); answer {
	case "y", "yes":
		return true, nil
	case "n", "no":
		return false, nil
	default:
		return false, cmp.Or(err, usage("answer y or n", "nothing was changed"))
	}
}

// ask returns the line that the user types, in lower case.
func (e *env) ask(ctx context.Context, prompt string) (string, error) {
	if _, err := io.WriteString(e.Stderr, printable(prompt)); err != nil {
		return "", err
	}
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(e.Stdin).ReadString('\n') // no answer is an empty one
		answer <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case <-ctx.Done():
		return "", ctx.Err()
	case line := <-answer:
		return line, nil
	}
}

// docArg is a DOC argument.
type docArg struct{ client.Doc }

func (d *docArg) UnmarshalText(text []byte) (err error) {
	if d.Doc, err = client.ParseDoc(string(text)); err != nil {
		return errors.New(err.Error() + "; write SCOPE:PATH, such as newsroom/desk:drafts/story.md")
	}
	return nil
}

// placeArg is SCOPE[:PATH]: a document, or a folder of a scope.
type placeArg struct{ client.Doc }

func (p *placeArg) UnmarshalText(text []byte) error {
	if p.Scope, p.Path, _ = strings.Cut(string(text), ":"); p.Scope == "" {
		return errors.New("the scope is missing; write SCOPE:PATH, such as newsroom/desk:drafts/story.md")
	}
	return nil
}

// isFolder reports whether p can only mean a folder.
func (p placeArg) isFolder() bool { return p.Path == "" || strings.HasSuffix(p.Path, "/") }

// prefix is what the paths in the folder p start with.
func (p placeArg) prefix() string {
	if p.Path == "." || p.Path == "/" {
		return ""
	}
	if p.isFolder() {
		return p.Path
	}
	return p.Path + "/"
}

// into returns the document that p names, which is called name if p is a folder.
func (p placeArg) into(name string) client.Doc {
	if p.isFolder() {
		return client.Doc{Scope: p.Scope, Path: p.prefix() + name}
	}
	return p.Doc
}
