// The one place that makes elements. Strings only ever become text nodes, so no name can turn into markup.

/** `spec` is a tag with classes, such as "p.notice.bad". Null children are left out. */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.filter((child) => child !== null));
  return element;
}

export const byId = (id) => document.getElementById(id);
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/** Each cell carries its heading, so that a narrow screen can show a row as a list. */
export function table(headings, rows) {
  const cell = (content, column) => {
    const element = el("td", content);
    element.dataset.heading = headings[column];
    return element;
  };
  const head = el("thead", el("tr", ...headings.map((heading) => el("th", heading))));
  return el("div.scroll", el("table", head, el("tbody", ...rows.map((cells) => el("tr", ...cells.map(cell))))));
}

/** Sets what stands between backticks as code. */
export const prose = (text) => text.split("`").map((part, index) => (index % 2 === 0 ? part : el("code", part)));

const numbers = new Intl.NumberFormat("en-US");
export const number = (value) => numbers.format(value);
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const clockTime = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const word = (constant) => constant.toLowerCase().replaceAll("_", " ");

/** A node's or member's state as a mark, with a shape as well as a colour. */
export const mark = (state) => el(`i.mark.${state.toLowerCase()}`);
export const badge = (state) => el("span.badge", mark(state), word(state));

/** A share too small to see still gets a sliver: one cell in a million without a quorum matters. */
export function fill(tone, part, whole, dimension = "width") {
  const element = el(`span.fill.${tone}`);
  element.style[dimension] = part === 0 ? "0" : `max(3px, ${(100 * part) / whole}%)`;
  return element;
}

const drawn = new Map();

/** Redraws only when the data has changed, so that a refresh takes neither the focus nor a selection away. */
export function draw(id, data, render) {
  const key = JSON.stringify(data);
  if (drawn.get(id) !== key) {
    drawn.set(id, key);
    byId(id).replaceChildren(...render(data).filter((child) => child !== null));
  }
}
