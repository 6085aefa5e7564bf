// @ts-check
// Synced folders: directories of this computer that are kept in step with a space or group.
import { call } from './api.js';
import { withConsent } from './consent.js';
import { banner, empty, fill, h, icon, named } from './dom.js';
import { latestAnswer } from './latest.js';
import { settingsTabs } from './registry.js';
import { fromStore, readable, store } from './store.js';
import { button, dialog, field, input, paged, primary, report, select } from './ui.js';
import { count, explain, place } from './words.js';

/**
 * @typedef {{dir: string, scope: string, state: string, reason?: string, read_only: boolean, files: number, pending: number, unsaved: number, problems?: {path: string, message: string}[], more_problems?: number}} Folder
 * @typedef {{path: string, parent?: string, exists: boolean, entries: number, folders: string[]}} Directory
 */

/** @type {Record<string, string>} */
const states = { 'in sync': 'Up to date', incomplete: 'Some files are not synced', syncing: 'Syncing', paused: 'Paused', removed: 'Your access has ended. Any files left are your own unsent work' };

settingsTabs.push({
  key: 'folders',
  label: 'Folders',
  view: (el, signal) => fromStore(signal, () => [store.folders, readable().length > 0], (/** @type {[Folder[], boolean]} */ [folders, hasSpaces]) => fill(el,
    h('.toolbar', h('p.muted', 'Work on a space’s files in any program. They are not encrypted in the folder.'), hasSpaces && primary('Sync a folder', addFolder, { drawing: 'plus' })),
    folders.length ? h('ul.rows.people', folders.map(folderRow)) : empty('No folders are synced', !hasSpaces && 'Join or make a space first.'))),
});

/** @param {Folder} f */
function folderRow(f) {
  const stop = () => dialog({
    title: ['Stop syncing ', named(f.dir), '?'],
    body: h('p', 'Its files stay on this computer, and the documents stay in the space.'),
    action: 'Stop syncing',
    submit: () => call('folder/remove', { dir: f.dir }),
  });
  const standing = [states[f.state], f.read_only && 'read only', count(f.files, 'file'), f.pending && `${f.pending} to go`, f.unsaved && `${f.unsaved} not backed up yet`];
  return h('li.row', icon('folder'),
    h('span.what', h('strong', named(f.dir)), h('small', named(place(f.scope)), ' · ', standing.filter(Boolean).join(' · ')),
      f.reason && h('small.problem', explain({ message: f.reason })),
      f.problems?.map((p) => h('small.problem', named(p.path), ': ', explain(p))),
      f.more_problems && h('small.problem', `And ${f.more_problems} more.`)),
    h('.actions', button('Stop syncing', stop, { 'aria-label': `Stop syncing ${f.dir}` })));
}

async function addFolder() {
  const where = select('scope', readable().map((/** @type {{scope: string}} */ s) => [s.scope, place(s.scope)]));
  const [path, browser] = [input('path'), h('')];
  const show = latestAnswer(browser);
  /** @type {HTMLButtonElement} */
  let confirm;
  const suggestion = () => `Harborline/${place(where.value).replaceAll(' / ', ' - ').replace(/[\\<>"|?*]|^\.+/g, '_')}`;
  /** @param {Directory} dir */
  function list(dir) {
    const row = (/** @type {string} */ target, label = target.slice(dir.path.length).replace(/^[\\/]/, '')) => h('li', button(named(label), () => browse(target), { style: '.row', drawing: 'folder' }));
    fill(browser, h('ul.rows', dir.parent && row(dir.parent, 'Up one level')), dir.folders.length > 0 && paged(h('ul.rows.picker'), dir.folders, (/** @type {string} */ sub) => row(sub), {}));
  }
  /**
   * The field's old folder cannot be confirmed while another is on its way there. What the user types meanwhile stands.
   * @param {string} to
   */
  function browse(to) {
    const before = path.value;
    confirm.disabled = to !== before;
    return show(() => call('directory', { path: to }), (dir) => {
      if (path.value === before) path.value = dir.path;
      list(dir);
      confirm.disabled = false;
    }, (error) => {
      if (to === before) fill(browser); // submitting says what is wrong
      else report(error);
      confirm.disabled = false;
    });
  }
  /** @type {Directory} */
  const first = await call('directory', { path: suggestion() });
  path.value = first.path;
  list(first);
  path.onchange = () => browse(path.value);
  where.onchange = () => browse(suggestion());
  await dialog({
    title: 'Sync a folder',
    action: 'Start syncing',
    body: [field('Space or group', where), field('Folder on this computer', path, 'It is made if it does not exist.'), h('details', h('summary', 'Browse'), browser)],
    opened: (parts) => (confirm = parts.confirm),
    submit: async ({ scope, path }) => {
      /** @type {Directory} */
      const dir = await call('directory', { path });
      if (dir.entries > 0 && !(await agreeToSend(dir, scope))) return false;
      return Boolean(await withConsent(({ confirmed }) => call('folder/add', { dir: dir.path, scope, confirmed })));
    },
  });
}

/**
 * @param {Directory} dir
 * @param {string} scope
 */
const agreeToSend = (dir, scope) => dialog({
  title: 'Share what is in it?',
  action: 'Share it all',
  danger: true,
  body: banner('warn', [named(dir.path), ` holds ${count(dir.entries, 'file or folder', 'files and folders')}. Everyone who can read `, named(place(scope)), ' will get all that is in it.']),
});
