// @ts-check
// A file system for Go's package os, in the browser's private storage (OPFS).
//
// That storage cannot replace a file atomically. So each file is stored under a number, and one table gives the names.
// The table is kept twice, with a checksum, and the copies are written one after the other: the first whole one is right.

/** @typedef {{ next: number, names: Record<string, number> }} Table A path's number is 0 for a directory. */
/** @typedef {{ number: number, position: number, append: boolean }} Descriptor */

const constants = { O_WRONLY: 1, O_RDWR: 2, O_CREAT: 64, O_EXCL: 128, O_TRUNC: 512, O_APPEND: 1024, O_DIRECTORY: 65536 };
/** All that Go may call. Those that a Disk lacks fail. */
const systemCalls = 'chmod chown close fchmod fchown fstat fsync ftruncate lchown link lstat mkdir open read readdir readlink rename rmdir stat symlink truncate unlink utimes write'.split(' ');
const tableNames = ['table-a', 'table-b'];
/** The table's files grow by this much, so that a full quota does not stop a deletion. */
const tableStep = 1 << 16;
/** How long another worker may take to let go of the files. */
const mountPatience = 30000;
const [sumSize, headerSize] = [32, 36];

const errno = (/** @type {string} */ code) => Object.assign(new Error(code), { errno: code });
const parentOf = (/** @type {string} */ path) => path.slice(0, path.lastIndexOf('/')) || '/';
const clean = (/** @type {string} */ path) => '/' + path.split('/').filter((part) => part && part !== '.').join('/');
const sumOf = async (/** @type {Uint8Array<ArrayBuffer>} */ bytes) => new Uint8Array(await crypto.subtle.digest('SHA-256', bytes));

/** The stored files, each opened once and kept open. */
class Files {
  /** @type {Map<string, { file: FileSystemFileHandle, access: FileSystemSyncAccessHandle }>} Chromium can hang if `file` is collected. */
  #open = new Map();

  /** @param {FileSystemDirectoryHandle} root */
  constructor(root) {
    this.root = root;
  }

  /** @param {string | number} name */
  async get(name, create = false) {
    let entry = this.#open.get(String(name));
    if (!entry) {
      const file = await this.root.getFileHandle(String(name), { create });
      this.#open.set(String(name), (entry = { access: await file.createSyncAccessHandle(), file }));
    }
    return entry.access;
  }

  /** @param {string | number} name */
  async remove(name) {
    this.#open.get(String(name))?.access.close();
    this.#open.delete(String(name));
    await this.root.removeEntry(String(name));
  }
}

/** Returns the text of one copy of the table, or nothing if it is not whole. */
async function readTable(/** @type {FileSystemSyncAccessHandle} */ copy) {
  const bytes = new Uint8Array(Math.max(headerSize, copy.getSize()));
  copy.read(bytes, { at: 0 });
  const body = bytes.subarray(headerSize, headerSize + new DataView(bytes.buffer).getUint32(sumSize));
  return (await sumOf(body)).every((byte, i) => byte === bytes[i]) ? new TextDecoder().decode(body) : undefined;
}

/** Makes room in all the copies before it changes any. */
async function writeTable(/** @type {FileSystemSyncAccessHandle[]} */ copies, /** @type {string} */ text) {
  const body = new TextEncoder().encode(text);
  const bytes = new Uint8Array(headerSize + body.length);
  bytes.set(await sumOf(body));
  new DataView(bytes.buffer).setUint32(sumSize, body.length);
  bytes.set(body, headerSize);
  for (const copy of copies) if (copy.getSize() < bytes.length) copy.truncate(bytes.length + tableStep);
  for (const copy of copies) {
    if (copy.write(bytes, { at: 0 }) !== bytes.length) throw errno('EIO');
    copy.flush();
  }
}

/** Its public methods are the system calls, named as in Node.js. */
class Disk {
  #files;
  #copies;
  #table;
  /** @type {Map<number, Descriptor>} */
  #descriptors = new Map();
  #lastDescriptor = 2;

  /**
   * @param {Files} files
   * @param {FileSystemSyncAccessHandle[]} copies
   * @param {Table} table
   */
  constructor(files, copies, table) {
    this.#files = files;
    this.#copies = copies;
    this.#table = table;
  }

  /** Makes a change of names durable, or else forgets it. */
  async #commit(/** @type {(table: Table) => unknown} */ change) {
    const table = structuredClone(this.#table);
    change(table);
    await writeTable(this.#copies, JSON.stringify(table));
    this.#table = table;
  }

  #find(/** @type {string} */ path) {
    const number = this.#table.names[clean(path)];
    if (number === undefined) throw errno('ENOENT');
    return number;
  }

  #checkDirectory(/** @type {string} */ path) {
    if (this.#find(path)) throw errno('ENOTDIR');
  }

  #described(/** @type {number} */ fd) {
    const descriptor = this.#descriptors.get(fd);
    if (!descriptor) throw errno('EBADF');
    return descriptor;
  }

  #content(/** @type {number} */ number) {
    if (!number) throw errno('EISDIR');
    return this.#files.get(number);
  }

  /** Deletes a file that has neither a name nor a descriptor. */
  async #collect(/** @type {number | undefined} */ number) {
    const used = [...Object.values(this.#table.names), ...[...this.#descriptors.values()].map((d) => d.number)];
    if (number && !used.includes(number)) await this.#files.remove(number);
  }

  async #status(/** @type {number} */ number) {
    const [mode, size] = number ? [0o100600, (await this.#content(number)).getSize()] : [0o40700, 0];
    return { dev: 0, ino: number, mode, nlink: 1, uid: 0, gid: 0, rdev: 0, size, blksize: 4096, blocks: Math.ceil(size / 512), atimeMs: 0, mtimeMs: 0, ctimeMs: 0, isDirectory: () => !number };
  }

  async open(/** @type {string} */ given, /** @type {number} */ flags) {
    const path = clean(given);
    if (flags & constants.O_CREAT && !(path in this.#table.names)) {
      this.#checkDirectory(parentOf(path));
      (await this.#files.get(this.#table.next, true)).flush();
      await this.#commit((table) => (table.names[path] = table.next++));
    } else if (flags & constants.O_EXCL) {
      throw errno('EEXIST');
    }
    if (flags & constants.O_DIRECTORY) this.#checkDirectory(path);
    if (flags & constants.O_TRUNC) await this.truncate(path, 0);
    this.#descriptors.set(++this.#lastDescriptor, { number: this.#find(path), position: 0, append: Boolean(flags & constants.O_APPEND) });
    return this.#lastDescriptor;
  }

  async close(/** @type {number} */ fd) {
    const { number } = this.#described(fd);
    this.#descriptors.delete(fd);
    await this.#collect(number);
  }

  /** @type {(fd: number, buffer: Uint8Array, offset: number, length: number, at: number | null) => Promise<number>} */
  async read(fd, buffer, offset, length, at) {
    const d = this.#described(fd);
    const count = (await this.#content(d.number)).read(buffer.subarray(offset, offset + length), { at: at ?? d.position });
    if (at === null) d.position += count;
    return count;
  }

  /** @type {(fd: number, buffer: Uint8Array, offset: number, length: number, at: number | null) => Promise<number>} */
  async write(fd, buffer, offset, length, at) {
    const d = this.#described(fd);
    const content = await this.#content(d.number);
    if (d.append) d.position = content.getSize();
    const count = content.write(buffer.subarray(offset, offset + length), { at: at ?? d.position });
    if (count !== length) throw errno('ENOSPC');
    if (at === null) d.position += count;
    return count;
  }

  async fsync(/** @type {number} */ fd) {
    const { number } = this.#described(fd);
    if (number) (await this.#content(number)).flush(); // A directory always is.
  }

  truncate = async (/** @type {string} */ path, /** @type {number} */ size) => (await this.#content(this.#find(path))).truncate(size);
  ftruncate = async (/** @type {number} */ fd, /** @type {number} */ size) => (await this.#content(this.#described(fd).number)).truncate(size);
  fstat = (/** @type {number} */ fd) => this.#status(this.#described(fd).number);
  stat = (/** @type {string} */ path) => this.#status(this.#find(path));
  lstat = this.stat;
  // Modes and times are not kept.
  chmod = this.stat;
  utimes = this.stat;
  fchmod = this.fstat;

  readdir(/** @type {string} */ path) {
    this.#checkDirectory(path);
    return Object.keys(this.#table.names).filter((other) => other !== '/' && parentOf(other) === clean(path)).map((other) => other.slice(other.lastIndexOf('/') + 1));
  }

  async mkdir(/** @type {string} */ given) {
    const path = clean(given);
    if (path in this.#table.names) throw errno('EEXIST');
    this.#checkDirectory(parentOf(path));
    await this.#commit(({ names }) => (names[path] = 0));
  }

  async rmdir(/** @type {string} */ path) {
    if (this.readdir(path).length) throw errno('ENOTEMPTY');
    await this.#commit(({ names }) => delete names[clean(path)]);
  }

  async unlink(/** @type {string} */ path) {
    const number = this.#find(path);
    if (!number) throw errno('EISDIR');
    await this.#commit(({ names }) => delete names[clean(path)]);
    await this.#collect(number);
  }

  async rename(/** @type {string[]} */ ...paths) {
    const [from, to] = paths.map(clean);
    const replaced = this.#table.names[to];
    this.#checkDirectory(parentOf(to));
    if (this.#find(from) ? replaced === 0 : replaced !== undefined) throw errno('EEXIST');
    await this.#commit(({ names }) => {
      for (const [path, number] of Object.entries(names)) {
        if (path !== from && !path.startsWith(from + '/')) continue;
        delete names[path];
        names[to + path.slice(from.length)] = number;
      }
    });
    await this.#collect(replaced);
  }
}

/** Opens every file, so that it fails now if another worker still has one. */
async function mount(/** @type {Files} */ files) {
  const copies = [];
  for (const name of tableNames) copies.push(await files.get(name, true));
  const stored = (await Array.fromAsync(files.root.keys())).filter((name) => !tableNames.includes(name));
  const texts = await Promise.all(copies.map(readTable));
  const whole = texts.find(Boolean);
  if (!whole && stored.length) throw new Error('this browser’s storage is damaged');
  const text = whole ?? JSON.stringify({ next: 1, names: { '/': 0 } });
  await writeTable(copies.filter((_, i) => texts[i] !== text), text);
  /** @type {Table} */
  const table = JSON.parse(text);
  const named = Object.values(table.names).filter(Boolean);
  for (const name of stored) if (!named.includes(Number(name))) await files.remove(name);
  // A file that the browser has lost is missing, as the peer would find it on any disk. An empty one could pass for sound.
  for (const [path, number] of Object.entries(table.names)) {
    if (stored.includes(String(number))) await files.get(number);
    else if (number) delete table.names[path];
  }
  return new Disk(files, copies, table);
}

/** Returns what Go expects as `fs`, kept in a directory. It does one call at a time. */
export async function openDisk(/** @type {FileSystemDirectoryHandle} */ directory, patience = mountPatience) {
  const [files, deadline] = [new Files(directory), performance.now() + patience];
  /** @type {Disk | undefined} */
  let disk;
  while (!disk) {
    disk = await mount(files).catch((error) => {
      if (error.name !== 'NoModificationAllowedError') throw error;
      if (performance.now() > deadline) throw new Error('another tab or window still has Harborline’s files open');
      return new Promise((resume) => setTimeout(resume, 100)); // A worker that has ended lets go of its files a little later.
    });
  }
  /** @type {Promise<unknown>} */
  let last = Promise.resolve();
  const systemCall = (/** @type {string} */ name) => (/** @type {any[]} */ ...args) => {
    const callback = args.pop();
    const done = last.then(() => (name in disk ? Reflect.get(disk, name).apply(disk, args) : Promise.reject(errno('ENOSYS'))));
    last = done.catch(() => {});
    done.then((result) => callback(null, result), (error) => callback({ code: error.errno ?? (error.name === 'QuotaExceededError' ? 'ENOSPC' : 'EIO') }));
  };
  /** The runtime reports a crash with this. */
  const writeSync = (/** @type {number} */ _fd, /** @type {Uint8Array} */ bytes) => console.error(new TextDecoder().decode(bytes));
  return { constants, writeSync, ...Object.fromEntries(systemCalls.map((name) => [name, systemCall(name)])) };
}
