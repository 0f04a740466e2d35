import { useState } from "preact/hooks";
import { hex } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { buildFragment, isLocalCopy } from "../location";
import { getLanguage, getText } from "../text";
import { deferComponent } from "./deferred";
import { ActionButton } from "./layout";

const QrImage = deferComponent(() => import("./qr-image"), "QrImage");

const TARGETS = {
  tracking: { page: "check", name: "trackingCode" },
  opening: { page: "test", name: "challenge.code" },
} as const;

/**
 * A link to this page with `code`. A local copy shows the bare code, because any link would give
 * the code to the script of a host that its user does not trust.
 */
export function QrCode({
  election,
  type,
  code,
}: {
  election: Election;
  type: keyof typeof TARGETS;
  code: string;
}) {
  const { page, name } = TARGETS[type];
  const fragment = buildFragment({
    election: hex.encode(election.id),
    page,
    [type]: code,
    lang: getLanguage(),
  });
  const text = isLocalCopy() ? code : location.origin + location.pathname + fragment;
  // Most voters scan no receipt, so they need not load the encoder.
  const [isShown, setIsShown] = useState(type === "opening");
  const label = getText("qrCode", { name: getText(name) });
  if (isShown) return <QrImage text={text} label={label} />;
  return <ActionButton isSecondary label="qrCode.show" onClick={() => setIsShown(true)} />;
}
