# refund-hint-invites-a-hundredfold

**Found by** a model-run test of the console.

**How it showed.** `12,50` in a refund's dialog got "Write the amount like 1250.00". Typing 1250 then refunded $1,250, with no further question.
"Give back all" showed no sum, and two presses of Enter sent it.

**Cause.** The field took one notation, its hint's example looked like the user's own number, and every dialog sent its form on Enter.

**Fix.** `amounts.js` reads the text twice, once with a point and once with a comma as the decimal mark, and takes it only if one reading fits or both agree.
No refusal has an example amount. Every dialog that moves money states an effect, and a typed sum is shown in a step of its own. The button that pays names the sum,
doesn't submit the form, never gets the focus by itself, and ignores the second half of a double click. A full refund sends nothing if more remains than it showed.

| Option | Why not |
| --- | --- |
| Read the amount in the browser's locale | People paste from pages and sheets of other locales, the console's own included |
| Take `1,250` as thousands, since dollars have two decimals | It is one slip from `1,25`, and the mistake is a thousandfold |
| Unicode's NFKC on the whole text | It turns the raised cents of `12⁵⁰` into 1250 |
| A sum that updates while one types, and no second step | Someone who looks at the keys never sees it |

In a currency with three decimals, `3.604` must be taken, since no plainer way to write it exists. The review spells it out as "3 and 604/1000".

**Cost.** One more press for a typed amount.

**Test.** `console/test/sums.js`.
