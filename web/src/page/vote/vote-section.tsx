import { useStatusView } from "../components/use-status-view";
import type { SectionProperties } from "../section";
import { BallotFlow } from "./ballot-flow";
import { NoBallotScreen, RefusalScreen, RevocationScreen, StoppedScreen } from "./final-screens";
import { ReceiptScreen } from "./receipt-screen";
import { SendingScreen } from "./sending-screen";
import { SignInScreen } from "./sign-in-screen";

export function VoteSection({ board, voter }: SectionProperties) {
  const { step, notice } = voter.state;
  const properties = { board, dispatchEvent: voter.dispatchEvent };
  const view = useStatusView(board, "voter", step.name !== "codes" && step.name !== "ballot");
  switch (step.name) {
    case "codes":
      return <SignInScreen {...properties} step={step} notice={notice} view={view} />;
    case "ballot":
      return <BallotFlow {...properties} step={step} view={view} />;
    case "sending":
      return <SendingScreen {...properties} step={step} />;
    case "receipt":
      return <ReceiptScreen {...properties} step={step} />;
    case "noBallot":
      return <NoBallotScreen {...properties} step={step} />;
    case "revoked":
      return <RevocationScreen {...properties} step={step} />;
    case "refused":
      return <RefusalScreen {...properties} step={step} />;
    case "stopped":
      return <StoppedScreen {...properties} step={step} />;
  }
}
