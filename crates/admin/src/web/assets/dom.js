// Building and updating elements, and writing numbers. Text is never parsed as HTML, so nothing that
// a node is named can do harm.

export const byId = (id) => document.getElementById(id);

/** `html("p.note.ok", { title }, ...children)`. The attributes may be left out. */
export const html = (name, ...rest) => make("http://www.w3.org/1999/xhtml", name, rest);
export const svg = (name, ...rest) => make("http://www.w3.org/2000/svg", name, rest);

function make(namespace, name, rest) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElementNS(namespace, tag);
  if (classes.length) element.setAttribute("class", classes.join(" "));
  if (rest[0]?.constructor === Object) {
    for (const [key, value] of Object.entries(rest.shift())) set(element, key, value);
  }
  element.append(...rest.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

// The page's security policy forbids the style attribute, but not this way to it.
function set(element, key, value) {
  if (key === "style") element.style.cssText = value;
  else element.setAttribute(key, value);
}

/** Changes only what differs, so that focus, selections and scrolling survive each update. */
export function show(id, ...children) {
  patch(byId(id), html("div", children));
}

function patch(old, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, index) => {
    const present = old.childNodes[index];
    if (!present) old.append(child);
    else if (present.nodeName !== child.nodeName) present.replaceWith(child);
    else if (present.isEqualNode(child)) return;
    else if (child instanceof Text) present.data = child.data;
    else {
      for (const key of present.getAttributeNames()) {
        if (!child.hasAttribute(key)) present.removeAttribute(key);
      }
      for (const { name, value } of child.attributes) set(present, name, value);
      patch(present, child);
    }
  });
  while (old.childNodes.length > children.length) old.lastChild.remove();
}

export const key = (tone, ...text) => html("span", html(`i.dot.${tone}`), text);
export const nothing = (text) => html("p.nothing", text);
export const percent = (part, whole) => `${(100 * part) / (whole || 1)}%`;

const DASH = "–";
const short = (number) => String(Number(number.toPrecision(number < 100 ? 2 : 3)));

function scaled(number, step, units) {
  if (number == null) return DASH;
  let unit = 0;
  for (; number >= step - 0.5 && unit < units.length - 1; unit++) number /= step;
  return short(number) + units[unit];
}

export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const rate = (number) => scaled(number, 1000, ["", "k", "M"]);
export const bytes = (number) => scaled(number, 1024, [" B", " KiB", " MiB", " GiB", " TiB"]);
export const micros = (number) => scaled(number, 1000, [" µs", " ms", " s"]);
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");

export function ago(ms, now) {
  const seconds = Math.max(0, (now - ms) / 1000);
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([it]) => seconds >= it) ?? [1, "s"];
  const title = new Date(ms).toString();
  return html("time", { title }, `${Math.floor(seconds / length)} ${unit} ago`);
}
