// A document's versions, what each changed, and the ways to bring one back.
import { call, ref } from './api.js';
import { avatar, banner, fill, h, named, spans } from './dom.js';
import { download } from './files.js';
import { aboutDocument, changed, live, may } from './store.js';
import { button, checkbox, paged, primary, toast } from './ui.js';
import { capital, count, docHref, explain, personName, size, someone, when } from './words.js';

const sitting = 5 * 60 * 1000; // saves closer together than this are one stretch of work
const context = 240; // characters kept on each side of a change

export const authorOf = (version) => capital(someone({ [version.author]: version.author_name }, version.author));

/** Folds each run of one device's saves into its last, which remembers in `from` where the run began. */
function stretches(versions, everySave) {
  const byID = new Map(versions.map((v) => [v.version, v]));
  const children = Map.groupBy(versions.flatMap((v) => v.parents ?? []), (parent) => parent);
  const folded = new Set();
  const continues = (v, parent) => parent && v.parents.length === 1 && children.get(parent.version).length === 1 && parent.parents?.length > 0
    && ['device', 'path', 'set_aside', 'deleted'].every((key) => v[key] === parent[key]) && Math.abs(new Date(v.time) - new Date(parent.time)) < sitting && !parent.current;
  return versions.flatMap((v) => {
    if (folded.has(v.version)) return [];
    let [first, saves] = [v, 1];
    for (let parent; !everySave && continues(first, (parent = byID.get(first.parents?.[0]))); first = parent, saves++) folded.add(parent.version);
    return { ...v, saves, from: byID.get(first.parents?.[0]), head: !children.has(v.version) };
  });
}

function summary(v) {
  if (v.locked) return 'Still locked';
  if (v.deleted) return 'Deleted';
  if (!v.from) return 'Created';
  if (v.from.deleted) return 'Restored';
  if (v.from.path !== v.path) return `Renamed from ${v.from.path}`;
  return v.parents.length > 1 ? 'Combined versions' : 'Edited';
}

export function historyView(el, signal, at, wanted) {
  const [rows, detail] = [h('ul.versions'), h('section.change', { 'aria-label': 'Changes' })];
  const paging = {};
  let [versions, everySave, chosen, shown] = [[], false, wanted, ''];

  function draw() {
    const entries = stretches(versions, everySave);
    const selected = entries.find((v) => v.version === chosen) ?? entries.find((v) => v.set_aside) ?? entries[0];
    if (!selected) return;
    chosen = selected.version;
    const current = versions.find((v) => v.current);
    paged(rows, entries, (v) => h('li', button([
      avatar(personName({ [v.author]: v.author_name }, v.author), v.author),
      h('span.what', h('strong', named(authorOf(v)), tagOf(v)), h('small', [summary(v), when(v.time), v.saves > 1 && count(v.saves, 'save')].filter(Boolean).join(' · '))),
    ], () => draw((chosen = v.version)), { style: '.row', 'data-key': v.version, 'aria-current': v === selected && 'true' })), paging);
    const rivals = entries.filter((v) => v.head && !v.set_aside).length > 1;
    const key = [chosen, selected.from?.version, selected.set_aside, current?.version, rivals].join();
    if (key !== shown) showChange(detail, selected, current, rivals);
    shown = key;
  }

  fill(el, h('.history', h('', checkbox('Show every save', { onchange: (e) => draw((everySave = e.target.checked)) }), rows), detail));
  live({ signal, when: aboutDocument(at.resource), gap: 500, load: () => call('history', at), draw: (all) => draw((versions = all)), failed: (error) => fill(rows, h('li', banner('bad', explain(error)))) });
}

function tagOf(v) {
  if (v.current) return h('span.tag.good', 'Current');
  if (v.set_aside) return h('span.tag.warn', 'Set aside');
  return v.head && h('span.tag.warn', 'Made at the same time');
}

function showChange(el, v, current, rivals) {
  const body = h('.prose.plain-text', { dir: 'auto' });
  const act = (label, operation, done, make = primary) => make(label, async () => {
    await call(operation, { ...ref(v), version: v.version });
    await changed();
    toast(done);
    location.hash = docHref(v);
  });
  const action = () => {
    if (v.set_aside) {
      return [
        current && !current.deleted && act('Keep the current text', 'decline', 'Declined. That version stays in the history.', button),
        act('Accept this version', 'accept', 'Accepted. The text that it replaced is in the history.'),
      ];
    }
    if (v.deleted) return null;
    if (v.head && rivals) return act('Keep this one', 'choose', 'Kept. The other version is in the history.');
    return !v.current && act('Restore this version', 'restore', 'Restored. The text that it replaced is in the history.');
  };
  let turn = 0;
  const compare = async (from) => {
    const mine = ++turn;
    const id = (version) => (version && !version.deleted ? version.version : '');
    const content = await call('compare', { ...ref(v), path: v.path, from: id(from), to: id(v) }).then(
      (result) => (result.readable ? (from ? marked(result.spans) : result.spans.map((span) => span.text)) : h('p.muted', `This kind of file cannot be compared here. This version is ${size(v.size)}.`)),
      (error) => banner('bad', explain(error)),
    );
    if (mine === turn) fill(body, content);
  };
  const againstCurrent = Boolean(v.set_aside && current);
  fill(el,
    h('.toolbar',
      h('', h('h2', named(authorOf(v)), ' · ', when(v.time)),
        current && !v.current && checkbox('Compare with the current text', { checked: againstCurrent, onchange: (e) => compare(e.target.checked ? current : v.from) })),
      !v.locked && h('.actions', !v.deleted && button('Download this version', () => download(v)), may('write', v.scope) && action())),
    v.set_aside && banner('warn', 'This arrived after its author was removed, and its date cannot be trusted. Accepting it makes it the current text.'),
    body);
  compare(againstCurrent ? current : v.from);
}

/** The differences, with long unchanged stretches folded away. */
function marked(list) {
  if (!list.some((span) => span.kind)) return [h('p.muted', 'The words are the same.'), spans(list)];
  return list.map((span, i) => {
    const [start, end] = [i === 0 ? 0 : context, span.text.length - (i === list.length - 1 ? 0 : context)];
    if (span.kind || end - start < 4 * context) return spans([span]);
    const hidden = span.text.slice(start, end);
    const fold = button('Show unchanged text', () => fold.replaceWith(hidden), { style: '.fold' });
    return [span.text.slice(0, start), fold, span.text.slice(end)];
  });
}
