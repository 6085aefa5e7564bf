// Package bundles carries a space from one colleague to another in a file, when there is no network at all.
package bundles

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"

	"harborline/internal/app/local/self"
	"harborline/internal/app/lookup/catalog"
	"harborline/internal/app/lookup/naming"
	"harborline/internal/authority"
	"harborline/internal/content/vault"
	"harborline/internal/identity"
	"harborline/internal/net/mesh"
	"harborline/internal/sync/bundle"
	"harborline/internal/sync/connect"
	"harborline/internal/sync/replicate"
	"harborline/schema"
)

// Service makes and reads bundles.
type Service struct {
	Node  *replicate.Node
	Vault *vault.Vault
	Self  *self.Self
	Names *naming.Resolver
	// CheckCopies fails if a guest would get a text that the team has changed since.
	CheckCopies func(context.Context, authority.SpaceID, identity.PersonID) error
}

// A file that passed between a source and a reporter would tie each to the space.
func (s Service) checkEveryday() error {
	if s.Self.Role != mesh.RoleDevice || s.Self.IsAlias {
		return schema.Errorf(schema.CodeForbidden, "bundles pass only between colleagues' devices, and never carry a source's space")
	}
	return nil
}

// Export writes all of a space that a person may hold, once for each of their other devices. It writes nothing unless it can begin.
func (s Service) Export(ctx context.Context, req schema.BundleRequest, file io.Writer) error {
	if err := s.checkEveryday(); err != nil {
		return err
	}
	space, err := s.Names.Space(req.Space)
	if err != nil {
		return err
	}
	person, err := s.Names.Member(space, req.Who)
	if err != nil {
		return err
	}
	if err := s.CheckCopies(ctx, space, person); err != nil {
		return err
	}
	devices, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]identity.Chain, error) {
		return slices.DeleteFunc(slices.Clone(g.Devices(person)), func(c identity.Chain) bool { return c.Device() == s.Self.Device.ID() }), nil
	})
	if err != nil {
		return err
	}
	out, sections := bufio.NewWriter(file), 0
	_, _ = out.WriteString(bundle.Magic) // Flush reports a failure
	for _, device := range devices {
		if err := s.writeSection(ctx, space, device, out); err == nil {
			sections++
		} else if !errors.Is(err, replicate.ErrForbidden) {
			return explain(err)
		}
	}
	if sections == 0 {
		return schema.Errorf(schema.CodeForbidden, "no other device of that person may hold anything that this one has of the space").
			WithHint("`harborline who SPACE` lists those who have access")
	}
	return out.Flush()
}

var errLocked = errors.New("this device is still waiting for some of the space's keys")

// supplyKeys seals the keys to a device. Over a connection it would ask for them, since only the hosts have what others sealed to it.
func (s Service) supplyKeys(space authority.SpaceID, to identity.DeviceID) error {
	scopes, err := catalog.InGraph(s.Node, space, func(g *authority.Graph) ([]authority.ScopeID, error) {
		return slices.DeleteFunc(slices.Clone(g.Scopes()), func(scope authority.ScopeID) bool { return g.DeviceLevel(to, scope) < authority.Read }), nil
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(scopes, func(scope authority.ScopeID) bool { return s.Vault.Locked(vault.Scope{Space: space, ID: scope}) > 0 }) {
		return errLocked
	}
	return s.Vault.Supply(space, []identity.DeviceID{to})
}

func (s Service) writeSection(ctx context.Context, space authority.SpaceID, to identity.Chain, file io.Writer) error {
	if err := s.supplyKeys(space, to.Device()); err != nil {
		return err
	}
	section, err := bundle.NewWriter(s.Self.Device, to)
	if err != nil {
		return err
	}
	drain := func() error {
		_, err := section.WriteTo(file)
		return errors.Join(err, ctx.Err())
	}
	if err := s.Node.Pack(space, connect.ToBundle(section), drain); err != nil {
		return err
	}
	section.End()
	return drain()
}

// Import takes in a bundle that was made for this device. It is harmless to import one twice.
func (s Service) Import(ctx context.Context, file io.Reader) (schema.BundleImported, error) {
	if err := s.checkEveryday(); err != nil {
		return schema.BundleImported{}, err
	}
	section, err := bundle.NewReader(s.Self.Device, file)
	if err != nil {
		return schema.BundleImported{}, explain(err)
	}
	got, err := s.Node.Unpack(ctx, connect.FromBundle(section))
	return schema.BundleImported{Space: got.Space.String(), Records: got.Records, Versions: got.Versions, LeftOut: got.LeftOut}, explain(err)
}

func explain(err error) error {
	for _, known := range []struct {
		err  error
		code schema.Code
		hint string
	}{
		{bundle.ErrNotABundle, schema.CodeInvalid, "a colleague makes one with `harborline bundle export`"},
		{bundle.ErrNotForYou, schema.CodeInvalid, "ask for one that names you"},
		{bundle.ErrDamaged, schema.CodeInvalid, "what came before the damage is kept; copy the file again, and import that"},
		{replicate.ErrUnknownSender, schema.CodeForbidden, "a bundle only brings up to date a space that you have"},
		{replicate.ErrNotServing, schema.CodeUnavailable, "`harborline status` says why; ahead of a shutdown, an owner can set a long lease"},
		{replicate.ErrNotHere, schema.CodeUnavailable, "make the bundle on a device that holds the whole space"},
		{replicate.ErrIncomplete, schema.CodeUnavailable, "make the bundle on a device that has caught up"},
		{errLocked, schema.CodeUnavailable, "make the bundle on a device that can read all of it"},
		{replicate.ErrErasing, schema.CodeUnavailable, "wait until it is confirmed, or make the bundle on another device"},
		{replicate.ErrNeedsStub, schema.CodeUnavailable, "make the bundle on an owner's device"},
		{replicate.ErrStale, schema.CodeUnavailable, "make the bundle again"},
	} {
		if errors.Is(err, known.err) {
			return schema.Errorf(known.code, "%v", known.err).WithHint("%s", known.hint)
		}
	}
	return err
}
