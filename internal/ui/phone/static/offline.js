// @ts-check
// The service worker. It keeps one whole version of the app, so that it opens offline. A new version takes over
// once no tab has the old one open. The build puts `release` in front of this text.

const worker = /** @type {ServiceWorkerGlobalScope} */ (/** @type {unknown} */ (self));

worker.oninstall = (event) => event.waitUntil((async () => {
  const requests = Object.entries(release.files).map(([path, { integrity }]) => new Request(path, { integrity, cache: 'no-cache' }));
  await (await caches.open(release.version)).addAll(requests);
})());

worker.onactivate = (event) => event.waitUntil((async () => {
  for (const name of await caches.keys()) if (name !== release.version && !worker.registration.installing && !worker.registration.waiting) await caches.delete(name);
  await worker.clients.claim();
})());

worker.onfetch = (event) => {
  const { origin, pathname } = new URL(event.request.url);
  const file = origin === location.origin && release.files[pathname];
  if (!file) return;
  event.respondWith((async () => {
    const kept = (await caches.match(pathname, { cacheName: release.version, ignoreVary: true })) ?? (await fetch(pathname, { integrity: file.integrity }));
    return new Response(kept.body, { headers: file.headers }); // so that no policy depends on how the web server was set up
  })());
};
