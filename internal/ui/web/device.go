package web

import (
	"context"
	"path"
	"slices"

	"harborline/client"
	"harborline/internal/app/local/home"
)

// deviceOperations are those of the pages about this device and the person's others.
func (s *Server) deviceOperations() Operations {
	c := s.peer
	return Operations{
		"device/link":   call(c.LinkDevice),
		"device/retire": call(s.retire),
		"device/rename": command(func(ctx context.Context, r client.RenameDeviceRequest) error {
			return c.RenameDevice(ctx, r.Device, r.Name)
		}),
		"device/confirm": command(func(ctx context.Context, r client.ConfirmDeviceRequest) error {
			return c.ConfirmDevice(ctx, r.Device)
		}),
		"device/keep-off": call(c.KeepOff),
		"device/renew": command(func(ctx context.Context, r client.RecoveryRequest) error {
			return newKey(ctx, c.ReplaceKey, r.Recovery)
		}),
		"recover":    call(c.Recover),
		"passphrase": command(s.setPassphrase),

		"directory":  call(listDirectory),
		"folder/add": call(c.AddFolderWith),
		"folder/remove": command(func(ctx context.Context, r client.FolderRequest) error {
			return c.RemoveFolder(ctx, r.Dir)
		}),

		"storage":    Query(s.storage),
		"budget":     command(s.setBudget),
		"neighbours": command(s.setNeighbours),
		"bundle":     call(s.offerBundle),

		"unsaved/download": call(func(ctx context.Context, r client.UnsavedRequest) (ticket, error) {
			return s.offer(ctx, offer{path.Base(r.Name), func(ctx context.Context) (*client.Content, error) { return c.GetUnsaved(ctx, r.Name) }})
		}),
		"unsaved/discard": command(func(ctx context.Context, r client.UnsavedRequest) error {
			return c.DiscardUnsaved(ctx, r.Name)
		}),
	}
}

type retireRequest struct {
	client.RetireRequest
	// NewKey repeats the review's: this device goes with the retired one, unless it first takes a key of its own.
	NewKey bool `json:"new_key"`
}

// retire answers with a retirement that is still pending too, since that names the spaces.
func (s *Server) retire(ctx context.Context, req retireRequest) (client.Retirement, error) {
	done, err := s.peer.RetireDevice(ctx, req.RetireRequest)
	if req.NewKey && client.CodeOf(err) == client.CodeConflict { // An earlier try may have taken the key already.
		if err := newKey(ctx, s.peer.TakeOwnKey, req.Recovery); err != nil {
			return client.Retirement{}, err
		}
		done, err = s.peer.RetireDevice(ctx, req.RetireRequest)
	}
	if client.CodeOf(err) == client.CodeTimeout && len(done.Pending) > 0 {
		err = nil
	}
	return done, err
}

func newKey(ctx context.Context, take func(context.Context, string) (client.Device, error), recovery string) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	_, err := take(ctx, recovery)
	return err
}

func (s *Server) setPassphrase(ctx context.Context, req client.PassphraseRequest) error {
	for _, typed := range []*string{&req.Old, &req.New} {
		passphrase, err := home.OptionalPassphrase(*typed)
		if err != nil {
			return err
		}
		*typed = string(passphrase)
	}
	return s.peer.SetPassphrase(ctx, req)
}

// storage is how much room the peer takes, and what it keeps whatever the budget.
type storage struct {
	Used          int64              `json:"used"`
	Budget        int64              `json:"budget"`
	Light         *client.Light      `json:"light"`
	NoNeighbours  bool               `json:"no_neighbours"`
	NeighbourRate int64              `json:"neighbour_rate"`
	Neighbours    *client.Neighbours `json:"neighbours"`
	OnlineOnly    int                `json:"online_only"`
	Pinned        []client.Document  `json:"pinned"`
}

func (s *Server) storage(ctx context.Context) (storage, error) {
	status, err := s.peer.Status(ctx)
	if err != nil {
		return storage{}, err
	}
	settings, err := s.peer.Settings(ctx)
	if err != nil {
		return storage{}, err
	}
	all, err := s.everyDocument(ctx)
	out := storage{Used: status.StoreBytes, Budget: settings.Budget, Light: status.Light,
		NoNeighbours: settings.NoNeighbours, NeighbourRate: settings.NeighbourRate, Neighbours: status.Neighbours}
	for _, doc := range all.Documents {
		if doc.OnlineOnly {
			out.OnlineOnly++
		}
	}
	out.Pinned = slices.DeleteFunc(all.Documents, func(doc client.Document) bool { return !doc.Pinned })
	return out, err
}

type neighboursRequest struct {
	On   bool  `json:"on"`
	Rate int64 `json:"rate"`
}

func (s *Server) setNeighbours(ctx context.Context, req neighboursRequest) error {
	settings, err := s.peer.Settings(ctx)
	if err == nil {
		settings.NoNeighbours, settings.NeighbourRate = !req.On, req.Rate
		_, err = s.peer.SetSettings(ctx, settings)
	}
	return err
}

type budgetRequest struct {
	Bytes int64 `json:"bytes"`
}

func (s *Server) setBudget(ctx context.Context, req budgetRequest) error {
	settings, err := s.peer.Settings(ctx)
	if err == nil {
		settings.Budget = req.Bytes
		_, err = s.peer.SetSettings(ctx, settings)
	}
	return err
}
