package cli

import (
	"cmp"
	"context"
	"errors"

	"harborline/client"
	"harborline/schema"
)

// consentFlags belong to a command that can show a file to new readers.
type consentFlags struct {
	Yes          bool `short:"y" help:"Do not ask before new readers get it, or about metadata that stays in it."`
	KeepMetadata bool `help:"Publish or send the file as it is, instead of a cleaned copy."`
}

// withConsent runs a write. If the peer holds it back, it shows why, asks, and runs
// it again. The second time, examined is the version that the user was asked about, if any.
func withConsent[T any](ctx context.Context, e *env, f consentFlags, write func(consent client.Consent, examined string) (T, error)) (T, error) {
	consent := client.Consent{Confirmed: f.Yes, KeepMetadata: f.KeepMetadata}
	out, err := write(consent, "")
	held, ok := errors.AsType[*client.Error](err)
	if !ok || held.Disclosure == nil {
		return out, err
	}
	e.note("%s.", held.Message)
	if len(held.Disclosure.Readers) > 0 {
		e.note("New readers:")
	}
	for _, name := range held.Disclosure.Readers {
		e.note("  %s", name)
	}
	e.listWarnings("A cleaned copy would leave out:", held.Disclosure.Removed)
	e.listWarnings("Its readers could find:", held.Disclosure.Warnings)
	if !isTerminal(e.Stdin) {
		return out, usage(cmp.Or(when(held.Disclosure.Question == schema.QuestionBringBack, held.Hint), "pass --yes to go ahead"), "it was not written: there is no terminal to confirm at")
	}
	if err := e.confirm(ctx, "Go ahead?"); err != nil {
		return out, err
	}
	consent.Confirmed, consent.Answers = true, held.Disclosure.Question
	return write(consent, held.Disclosure.Version)
}

func (e *env) listWarnings(heading string, warnings []client.Warning) {
	if len(warnings) > 0 {
		e.note("%s", heading)
	}
	for _, w := range warnings {
		e.note("  %s%s: %s (%s)", when(w.Path != "", w.Path+": "), w.Kind, w.Value, w.Field)
	}
}

// noteEffects says what a write did besides writing.
func (e *env) noteEffects(removed []client.Warning, takedown *client.Takedown) {
	e.listWarnings("A cleaned copy was written, without:", removed)
	switch {
	case takedown == nil:
	case takedown.Confirmed:
		e.note("The public copy %s is withdrawn. Copies that readers saved cannot be taken back.", takedown.Path)
	case takedown.Scope == "":
		e.note("%s was published in the space that it was moved from. That copy stays up until someone who is in both spaces is next online.", takedown.Path)
	case takedown.Withdrawn:
		e.note("The public copy %s stays up until the hosts hear of this.", takedown.Path)
	default:
		e.note("The public copy %s stays up until the device of an admin of the space is next online.", takedown.Path)
	}
}
