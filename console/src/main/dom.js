// Elements are built here and nowhere else. Every string becomes a text node or an attribute's value, never markup.

/** @typedef {Node | string | false | null | undefined} Leaf */
/** @typedef {Leaf | Leaf[] | Leaf[][]} Child */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => unknown)>} Attributes */

const SVG = "http://www.w3.org/2000/svg";
const SVG_TAGS = new Set(["svg", "g", "path", "line", "rect", "circle", "text", "title"]);
const HANDLERS = ["onclick", "onsubmit", "onchange"];

/**
 * @param {string} selector a tag and its classes, such as `div.card.wide`
 * @param {Attributes} [attributes]
 * @param {...Child} children
 * @returns {Element}
 */
export function h(selector, attributes = {}, ...children) {
  const [tag = "div", ...classes] = selector.split(".");
  const element = SVG_TAGS.has(tag) ? document.createElementNS(SVG, tag) : document.createElement(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      Reflect.set(element, name, value);
    } else if (value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  element.append(...children.flat(2).filter((child) => typeof child === "string" || child instanceof Node));
  return element;
}

/** Says which thing an element stands for. @type {(key: string, element: Element) => Element} */
export function keyed(key, element) {
  element.setAttribute("data-key", key);
  return element;
}

/** What a node stands for. Those with no `data-key` are told apart by their order. @param {Node} node */
const keyOf = (node) => `${node.nodeName} ${(node instanceof Element && node.getAttribute("data-key")) || ""}`;

/**
 * Makes the children of `shown` equal to those of `wanted`. It keeps the nodes that it can, so that a page that
 * refreshes itself doesn't take away the focus, the selection or what is being typed. A node is kept only for the
 * thing that it stood for, or Enter would act on whatever row took its place.
 *
 * @param {Element} shown
 * @param {Element} wanted
 */
export function patch(shown, wanted) {
  const spare = Map.groupBy(shown.childNodes, keyOf);
  const children = [...wanted.childNodes].map((next) => {
    const old = spare.get(keyOf(next))?.shift();
    if (old instanceof Element && next instanceof Element) {
      copyAttributes(old, next);
      patch(old, next);
    } else if (old && old.nodeValue !== next.nodeValue) {
      old.nodeValue = next.nodeValue;
    }
    return old ?? next;
  });
  [...spare.values()].flat().forEach((extra) => extra.remove());
  // A node that is moved loses the focus, so the others go round the one that has it.
  const pivot = children.findIndex((child) => child.contains(document.activeElement));
  children.slice(pivot + 1).forEach((child, index, rest) => {
    const before = rest[index - 1] ?? children[pivot];
    const place = before ? before.nextSibling : shown.firstChild;
    if (child !== place) {
      shown.insertBefore(child, place);
    }
  });
  for (let index = pivot - 1; index >= 0; index--) {
    const [child, after] = /** @type {[Node, Node]} */ ([children[index], children[index + 1]]);
    if (child.nextSibling !== after) {
      shown.insertBefore(child, after);
    }
  }
}

/** @type {(shown: Element, wanted: Element) => void} */
function copyAttributes(shown, wanted) {
  for (const name of new Set([...shown.getAttributeNames(), ...wanted.getAttributeNames()])) {
    const value = wanted.getAttribute(name);
    if (value === null) {
      shown.removeAttribute(name);
    } else if (value !== shown.getAttribute(name)) {
      shown.setAttribute(name, value);
    }
  }
  HANDLERS.forEach((name) => Reflect.set(shown, name, Reflect.get(wanted, name)));
}

/** The fields of the form that an element is in. @type {(element: EventTarget | null) => (name: string) => string} */
export function fieldsAround(element) {
  const data = new FormData(/** @type {Element} */ (element).closest("form") ?? undefined);
  return (name) => String(data.get(name) ?? "").trim();
}

/**
 * A form whose fields go to a function.
 *
 * @param {string} classes
 * @param {(field: (name: string) => string) => unknown} submit
 * @param {...Child} children
 */
export function form(classes, submit, ...children) {
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    submit(fieldsAround(event.target));
  };
  return h(`form.${classes}`, { onsubmit }, ...children);
}
