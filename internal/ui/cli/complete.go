package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/alecthomas/kong"
)

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

func (completionCmd) Help() string {
	return `Add "source <(harborline completion bash)" to ~/.bashrc, the same with zsh to ~/.zshrc, or "harborline completion fish | source" to config.fish.`
}

// Each script hands the words typed so far to the hidden command below, and offers file names if that has nothing.
// Candidates are other people's text, so no script lets the shell expand them.
const (
	bashScript = `_harborline() {
	local line=${COMP_LINE:0:COMP_POINT} words candidate cut=
	read -a words <<<"$line"
	[[ $line == *[^\\][[:space:]] ]] && words+=("")
	# Bash replaces only what follows the last colon.
	[[ ${words[*]: -1} == *:* && $COMP_WORDBREAKS == *:* ]] && cut=${words[*]: -1} && cut=${cut%:*}:
	COMPREPLY=()
	while IFS= read -r candidate; do
		COMPREPLY+=("$(printf %q "${candidate#"$cut"}")")
		[[ $candidate == *: ]] && compopt -o nospace
	done < <("$1" __complete -- "${words[@]:1}" 2>/dev/null)
}
complete -o default -F _harborline harborline
`
	zshScript = `#compdef harborline
_harborline() {
	local -a found
	found=(${(f)"$(${words[1]} __complete -- "${(@Q)words[2,CURRENT]}" 2>/dev/null)"})
	(( $#found )) || { _files; return }
	compadd -S '' -- ${(M)found:#*:}
	compadd -- ${found:#*:}
}
compdef _harborline harborline
`
	fishScript = `function __harborline
	set -l current (commandline -ct)
	harborline __complete -- (commandline -opc)[2..] "$current" 2>/dev/null
	or return
end
complete -c harborline -a '(__harborline)'
`
)

func (c completionCmd) Run(e *env) error {
	script := map[string]string{"bash": bashScript, "zsh": zshScript, "fish": fishScript}[c.Shell]
	_, err := io.WriteString(e.Stdout, script)
	return err
}

// completeCmd prints the candidates for the last of Words, one on each line.
type completeCmd struct {
	Words []string `arg:"" optional:""`
}

func (c completeCmd) Run(ctx context.Context, e *env, k *kong.Context) error {
	if len(c.Words) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	word := c.Words[len(c.Words)-1]
	for _, candidate := range candidates(ctx, e, k.Model.Node, c.Words[:len(c.Words)-1], word) {
		if strings.HasPrefix(candidate, word) && printable(candidate) == candidate {
			fmt.Fprintln(e.Stdout, candidate)
		}
	}
	return nil
}

// candidates follows the words before the cursor down the grammar, and lists what may come next.
func candidates(ctx context.Context, e *env, node *kong.Node, before []string, word string) []string {
	var pending *kong.Flag // the flag whose value comes next
	position := 0
	for _, w := range before {
		switch {
		case pending != nil:
			if pending.Name == "home" {
				e.home = kong.ExpandPath(w)
			}
			pending = nil
		case strings.HasPrefix(w, "-") && w != "-":
			pending = valueFlag(node, w)
		default:
			if i := slices.IndexFunc(node.Children, func(n *kong.Node) bool { return n.Name == w }); i >= 0 {
				node = node.Children[i]
			} else {
				position++
			}
		}
	}

	var found []string
	switch {
	case pending != nil:
		return values(ctx, e, pending.Value, word)
	case strings.HasPrefix(word, "-"):
		for _, flag := range slices.Concat(node.AllFlags(true)...) {
			found = append(found, "--"+flag.Name)
		}
	case position < len(node.Positional):
		return values(ctx, e, node.Positional[position], word)
	default:
		for _, child := range node.Children {
			if !child.Hidden {
				found = append(found, child.Name)
			}
		}
	}
	return found
}

// valueFlag returns the flag that word names, if it takes the next word as its value.
func valueFlag(node *kong.Node, word string) *kong.Flag {
	for _, flag := range slices.Concat(node.AllFlags(false)...) {
		if !flag.IsBool() && (word == "--"+flag.Name || word == "-"+string(flag.Short)) {
			return flag
		}
	}
	return nil
}

// values lists what an argument or flag accepts: its enum, or the names that its `complete` tag asks the peer for.
func values(ctx context.Context, e *env, v *kong.Value, word string) []string {
	if v.Enum != "" {
		return v.EnumSlice()
	}
	if kind := v.Tag.Get("complete"); kind != "" {
		return knownNames(ctx, e, kind, word)
	}
	return nil
}
