// Removing someone, after showing all that follows from it.
import { call } from './api.js';
import { avatar, banner, fill, h, named } from './dom.js';
import { checkbox, dialog, paged, report, toast } from './ui.js';
import { capital, count, grantSentence, list, personName, place, someone } from './words.js';

/** Removes target, which is a person as {who} or a whole group's access as {grant}. */
export async function remove(scope, target, name) {
  const request = (keep_invitees, dry_run) => call('revoke', { scope, ...target, keep_invitees, dry_run });
  let shown = await request(false, true);
  let [kept, confirm] = [false, null];
  const [effect, routes] = [h('.stack', { role: 'status' }), h('.stack')];

  function draw(notice) {
    const { lost, names, remaining } = shown;
    const chip = (person) => h('li', avatar(personName(names, person), person), named(personName(names, person)));
    fill(effect, notice && banner('warn', notice),
      h('h3', lost.length ? `${count(lost.length, 'person loses', 'people lose')} ${remaining.length ? 'some or all ' : ''}access` : 'Nobody loses access'),
      lost.length > 0 && paged(h('ul.chips'), lost, chip, {}));
    fill(routes, remaining.map((route) => routeBanner(route, names, name)));
    confirm.textContent = remaining.length ? 'Remove what I can' : 'Remove';
  }

  async function preview() {
    const keep = keepBox?.firstChild.checked ?? false;
    const latest = await request(keep, true);
    const same = keep === kept && JSON.stringify([latest.lost, latest.remaining]) === JSON.stringify([shown.lost, shown.remaining]);
    [shown, kept] = [latest, keep];
    return same;
  }

  const invitees = shown.invitees.map((person) => personName(shown.names, person));
  const keepBox = invitees.length ? checkbox(`Keep the people they invited: ${list(invitees.length > 12 ? [...invitees.slice(0, 10), `${invitees.length - 10} others`] : invitees)}`,
    { onchange: () => preview().then(() => draw(), report) }, 'For a friendly departure. If you no longer trust their choices, leave this off and invite people again yourself.') : null;

  const done = await dialog({
    title: ['Remove ', named(name), ' from ', named(place(scope)), '?'],
    action: 'Remove',
    danger: true,
    body: [effect, keepBox, routes, h('p.muted', 'This covers the groups inside too. It cannot take back what someone has already read or copied. Their work stays.')],
    opened: (parts) => draw(void (confirm = parts.confirm)),
    submit: async () => {
      if (await preview()) return request(kept, false).catch((error) => error.revocation ?? Promise.reject(error));
      draw('Access changed while this was open. Check the list again.');
      return false;
    },
  });
  if (!done) return;
  if (!done.remaining.length) return void toast(`${count(done.lost.length, 'person', 'people')} lost access.`);
  await dialog({ title: [named(capital(name)), ' can still get in'], body: done.remaining.map((route) => routeBanner(route, done.names, name)) });
}

function routeBanner(route, names, name) {
  const keeps = `${name === 'yourself' ? 'You keep' : `${name} keeps`} access to ${place(route.scope)}.`;
  if (route.owner) return banner('warn', `${keeps} An owner cannot be removed; move the work to a new space instead.`);
  const cutters = list((route.cut_by ?? []).slice(0, 6).map((person) => someone(names, person)), 'disjunction');
  return banner('warn', [h('strong', keeps), ` ${route.grants.map((grant) => grantSentence(grant, names)).join(' ')} That can be ended by ${cutters}.`]);
}
