// What the build tells the service worker.
declare const release: { version: string; files: Record<string, { integrity: string; headers: Record<string, string> }> };
