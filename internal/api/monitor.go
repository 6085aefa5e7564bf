package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harborline/client"
	"harborline/internal/peer"
)

// monitorRoutes are the only routes that are also served over TCP. They name
// no person, space or path.
func monitorRoutes() []route {
	return []route{
		get("/healthz", "Whether the peer is up and can write to its disk", nil,
			func(c *call) (client.Health, error) { return c.peer.Health() }),
		{
			method: http.MethodGet, path: "/metrics", summary: "Prometheus metrics",
			out: body{contentType: contentText}, handle: serveMetrics,
		},
	}
}

// serveMetrics builds its registry for each scrape, so a peer that nobody scrapes pays nothing.
func serveMetrics(c *call) error {
	registry := prometheus.NewRegistry()
	registry.MustRegister(c.peer.Collector(), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(c.w, c.r)
	return nil
}

func monitorHandler(p *peer.Peer) http.Handler {
	mux, all := http.NewServeMux(), Handler(p)
	for _, r := range monitorRoutes() {
		mux.Handle(r.method+" "+r.path, all)
	}
	return mux
}
