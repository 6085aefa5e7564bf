package api

import (
	"net/http"

	"harborline/client"
	"harborline/internal/peer"
)

// monitorRoutes are the only routes that are also served over TCP. They name
// no person, space or path.
func monitorRoutes() []route {
	return []route{
		get("/healthz", "Whether the peer is up, can write to its disk and, if it is a bridge, has a valid certificate", nil,
			func(c *call) (client.Health, error) { return c.peer.Peer.Status.Health() }),
		{
			method: http.MethodGet, path: "/metrics", summary: "Prometheus metrics",
			out: body{contentType: contentText}, handle: serveMetrics,
		},
	}
}

func serveMetrics(c *call) error {
	c.w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	c.peer.Peer.Status.WriteMetrics(c.w)
	return nil
}

func monitorHandler(p *peer.Peer) http.Handler {
	mux, all := http.NewServeMux(), Handler(p)
	for _, r := range monitorRoutes() {
		mux.Handle(r.method+" "+r.path, all)
	}
	return mux
}
