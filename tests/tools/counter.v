// A counter that adds STEP on each clock edge, and its test bench.
module counter #(parameter STEP = 1) (input clock, input reset, output reg [15:0] count);
    always @(posedge clock) count <= reset ? 16'd0 : count + STEP;
endmodule

`ifndef SYNTHESIS
module bench;
    parameter STEP = 1;
    reg clock = 0, reset = 1;
    wire [15:0] count;
    counter #(STEP) unit (clock, reset, count);

    initial begin
        $dumpfile(`WAVEFORM);
        $dumpvars;
        repeat (10001) begin
            #1 clock = 1;
            #1 clock = 0;
            reset = 0;
        end
        $display("count=%0d", count);
        $finish;
    end
endmodule
`endif
