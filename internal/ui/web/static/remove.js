// Removing someone, after showing all that follows from it.
import { call } from './api.js';
import { heldBy, isSettled, showPending } from './confirmation.js';
import { avatar, banner, fill, h, named } from './dom.js';
import { latestAnswer } from './latest.js';
import { may, scopeOf } from './store.js';
import { checkbox, dialog, paged, toast } from './ui.js';
import { allowance, capital, count, grantSentence, list, personName, place, someone } from './words.js';

const closedWarning = 'If they are also in a group that is closed to you, they may stay in it. An admin can remove them from all.';

/** Removes target, which is a person as {who} or a whole group's access as {grant}. */
export async function remove(scope, target, name) {
  const { space } = scopeOf(scope);
  const request = (more) => call('revoke', { scope, ...target, ...more });
  const keeping = () => ({ keep_invitees: keepBox?.firstChild.checked ?? false });
  let shown = await request({ dry_run: true });
  let confirm = null;
  const [effect, routes] = [h('.stack', { role: 'status' }), h('.stack')];
  const show = latestAnswer(effect);

  function draw(notice) {
    fill(effect, notice && banner('warn', notice), describeEffect(shown, scope));
    fill(routes, shown.remaining.map((route) => routeBanner(route, shown.names, name)));
    confirm.textContent = shown.remaining.length ? 'Remove what I can' : 'Remove';
    confirm.disabled = false;
  }

  /** Nothing can be confirmed until the list is that of the present choice. */
  function preview(notice) {
    confirm.disabled = true;
    return show(() => request({ ...keeping(), dry_run: true }), (answer) => {
      shown = answer;
      draw(notice);
    });
  }

  const invitees = shown.invitees.map((person) => personName(shown.names, person));
  const keepBox = invitees.length ? checkbox(`Keep the people they invited: ${list(invitees.length > 12 ? [...invitees.slice(0, 10), `${invitees.length - 10} others`] : invitees)}`,
    { onchange: () => preview() }, 'For a friendly departure. If you no longer trust their choices, leave this off and invite people again yourself.') : null;

  const done = await dialog({
    title: ['Remove ', named(name), ' from ', named(place(scope)), '?'],
    action: 'Remove',
    danger: true,
    body: [effect, keepBox, routes, shown.closed_may_remain && banner('warn', closedWarning),
      h('p.muted', target.who && may('admin', scope) && 'This covers the groups inside too. ', 'It cannot take back what someone has already read or copied. Their work stays.')],
    opened: (parts) => draw(void (confirm = parts.confirm)),
    submit: () => request({ ...keeping(), expect: shown.digest }).catch(async (error) => {
      if (error.code !== 'conflict') return error.revocation ? { ...error.revocation, pending: error.code === 'timeout' } : Promise.reject(error);
      await preview('Access changed while this was open. Check the list again.');
      return false;
    }),
  });
  if (!done) return;
  const progress = done.confirmation ? heldBy(done.confirmation) : '';
  if (done.pending) return showPending(progress, () => isSettled(space, name === 'yourself'));
  if (!done.remaining.length) return void toast(`${summary(done)} ${progress}`);
  await dialog({
    title: [named(name === 'yourself' ? 'You' : name), ' can still get in'],
    body: [done.remaining.map((route) => routeBanner(route, done.names, name)), progress && h('p.muted', `The rest was removed. ${progress}`)],
  });
}

const holdings = (held) => list(held.map(allowance));

/** Who is out, who only drops a level, and what each keeps. */
function describeEffect({ changes, names, unlisted_lose, unlisted_keep }, scope) {
  const [out, lowered] = [changes.filter((c) => c.out), changes.filter((c) => !c.out)];
  const who = ({ person }) => [avatar(personName(names, person), person), named(personName(names, person))];
  const drop = (d) => (d.to === 'none' ? `can no longer open ${place(d.scope)}` : `can no longer ${allowance({ level: d.from, scope: d.scope })}`);
  const row = (c) => h('li.row', who(c)[0], h('span.what', h('strong', who(c)[1]),
    h('small', !c.out && `${capital(list(c.drops.map(drop)))}. `, `Can still ${holdings(c.keeps)}.`)));
  const elsewhere = out.filter((c) => c.keeps.length > 0);
  return [
    out.length > 0 && [h('h3', `${count(out.length, 'person loses', 'people lose')} access to `, named(place(scope))), paged(h('ul.chips'), out, (c) => h('li', who(c)), {})],
    elsewhere.length > 0 && paged(h('ul.rows.keeps'), elsewhere, row, {}, 5),
    lowered.length > 0 && [h('h3', `${count(lowered.length, 'person keeps', 'people keep')} some access`), paged(h('ul.rows.lowered'), lowered, row, {}, 5)],
    unlisted_lose ? h('p', 'The members of a closed group lose access, unless they have it in another way.') : !changes.length && h('h3', 'Nobody loses access'),
    unlisted_keep && banner('warn', `Whoever is in a closed group can still ${holdings(unlisted_keep)}. An admin of the space can tell who that is.`),
  ];
}

function summary({ lost, changes, unlisted_lose }) {
  const lowered = changes.length - lost.length;
  const parts = [
    lost.length > 0 && `${count(lost.length, 'person', 'people')} lost access.`,
    lowered > 0 && `${count(lowered, 'person has', 'people have')} less access.`,
    unlisted_lose && 'A closed group lost access.',
  ];
  return parts.filter(Boolean).join(' ') || 'Removed. Nobody’s access changed.';
}

function routeBanner(route, names, name) {
  const keeps = `${name === 'yourself' ? 'You keep' : `${name} keeps`} access to ${place(route.scope)}.`;
  if (route.owner) return banner('warn', `${keeps} An owner is removed under Owners.`);
  const cutters = list((route.cut_by ?? []).slice(0, 6).map((person) => someone(names, person)), 'disjunction');
  return banner('warn', [h('strong', keeps), ` ${route.grants.map((grant) => grantSentence(grant, names)).join(' ')} That can be ended by ${cutters}.`]);
}
