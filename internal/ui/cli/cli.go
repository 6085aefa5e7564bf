// Package cli is the harborline command: its grammar, its output and its exit codes.
//
// A command is a struct that kong fills from the arguments, with a Run method
// that may ask for a context.Context, the *env and a *client.Client for the
// chosen home. To add one, give it a file and a line in commands.go. Commands
// print only through env, which keeps other people's text from acting on the terminal.
package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"harborline/client"
)

// Process is what a command sees of the process that it runs in.
type Process struct {
	Args           []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// The exit codes.
const (
	exitDone    = 0
	exitFailed  = 1
	exitUsage   = 2
	exitTimeout = 3
)

// errNo ends a command whose answer, already printed, is "no".
var errNo = errors.New("no")

// usageError marks a mistake in the arguments that the grammar cannot catch.
type usageError struct{ error }

func (u usageError) Unwrap() error { return u.error }

// usage reports bad usage, and what to write instead.
func usage(hint, format string, args ...any) error {
	return usageError{client.Errorf(client.CodeInvalid, format, args...).WithHint("%s", hint)}
}

// Main runs the command in p.Args and returns its exit code.
func Main(ctx context.Context, p Process) int {
	e := &env{Process: p, interrupted: ctx.Done()}
	ctx = client.OnStale(ctx, e.noteStale)
	e.collector.run(ctx)
	args := shorthand(p.Args)
	grammar := grammarFor(args)
	answered := false // by --help
	parser := kong.Must(grammar.Interface(),
		kong.Name("harborline"),
		kong.Description("Share documents with colleagues, encrypted and with no central server.\n\n"+
			"SCOPE is SPACE[/GROUP...], by name or ID. DOC is SCOPE:PATH. WHO is a contact's name, a person ID, a card or \"me\"."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true, FlagsLast: true}),
		kong.Writers(p.Stdout, p.Stderr),
		kong.Exit(func(int) { answered = true }),
		kong.BindFor(ctx),
		kong.Bind(e),
		kong.BindSingletonProvider(e.connect),
	)
	parsed, err := parser.Parse(args)
	if answered {
		return exitDone
	}
	if err != nil {
		command := parser.Model.Name
		if bad, ok := errors.AsType[*kong.ParseError](err); ok && bad.Context != nil && bad.Context.Selected() != nil {
			command += " " + bad.Context.Selected().Path()
		}
		return e.fail(usage("see `"+command+" --help`", "%v", err))
	}
	flags := globalsOf(grammar)
	e.home, e.json = flags.Home, flags.JSON
	if err := refuseEmptyFlags(parsed); err != nil {
		return e.fail(err)
	}
	if serve, ok := parsed.Selected().Target.Interface().(serveCmd); ok {
		err = serve.Run(ctx, e) // Called by the parser, it would keep the parser's model in memory for good.
	} else {
		err = parsed.Run()
	}
	if err != nil && ctx.Err() != nil && !unconfirmed(err) {
		err = errors.New("interrupted")
	}
	return e.fail(cmp.Or(err, e.writeErr))
}

// unconfirmed reports whether what ended in err has taken effect, or may yet.
func unconfirmed(err error) bool {
	return client.CodeOf(err) == client.CodeTimeout || client.CodeOf(err) == client.CodeInDoubt
}

// fail reports err, if there is one, and returns its exit code.
func (e *env) fail(err error) int {
	if err == nil {
		return exitDone
	}
	if errors.Is(err, errNo) {
		return exitFailed
	}
	e.note("harborline: %s", err)
	if known, ok := errors.AsType[*client.Error](err); ok {
		for _, id := range known.Candidates {
			e.note("  %s", id)
		}
		if known.Hint != "" {
			e.note("hint: %s", known.Hint)
		}
	}
	switch {
	case errors.As(err, new(usageError)):
		return exitUsage
	case unconfirmed(err):
		return exitTimeout
	default:
		return exitFailed
	}
}

// shorthand spells out a call with no command, "help COMMAND" and a leading --version.
// The last cannot be a global flag, because get has a --version of its own.
func shorthand(args []string) []string {
	switch rest := afterGlobals(args); {
	case len(rest) == 0:
		return slices.Concat(args, []string{"start"})
	case rest[0] == "help":
		return slices.Concat(rest[1:], []string{"--help"})
	case args[len(args)-1] == "--version" && strings.HasPrefix(args[0], "-") && !slices.Contains(args, "get"):
		return slices.Concat(args[:len(args)-1], []string{"version"})
	default:
		return args
	}
}
