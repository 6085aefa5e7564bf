// @ts-check
// The modules that add themselves to the lists of registry.js. Tabs and cards appear in this order.
import './settings.js';
import './devices.js';
import './folders.js';
import './storage.js';
import './shutdowns.js';
import './startup.js';
import './upgrade.js';
import './notifications.js';
import './sources.js';
import './owners.js';
import './accesslog.js';
import './unsent.js';
import './followed.js';
import './members.js';
import './teams.js';
import './network.js';
